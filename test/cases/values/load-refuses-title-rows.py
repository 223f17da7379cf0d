"""A report has a title and an empty row above its header. `load` takes the title for the header, and says that a column needs a name.
It must pass over them, but not over the header of a single column, nor over a row with one value."""
from _loading import CLEAN, expect_as_clean, expect_loaded
from harness import Cluster, main


def case() -> None:
    c = Cluster("--nodes 1")
    expect_loaded(c, "a single column", "grams\n1200\n80\n", [{"grams": 1200}, {"grams": 80}])
    expect_loaded(c, "a first row of one value", "parcel,depot,grams\nP1,,\nP2,York,80\n",
                  [{"parcel": "P1", "depot": None, "grams": None}, {"parcel": "P2", "depot": "York", "grams": 80}])
    expect_as_clean(c, "a title from a spreadsheet", "Parcel report,,,,,,\n,,,,,,\n" + CLEAN)
    expect_as_clean(c, "a plain title", "Parcel report\n\n" + CLEAN)


main(case)
