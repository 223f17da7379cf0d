"""Some programs end every line with a separator. `load` says that the last column needs a name. It must pass over that separator, but drop no value that stands behind one."""
from _loading import CLEAN, expect_as_clean, expect_loaded, load
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    expect_loaded(c, "a last column that has a name and no values", "grams,note\n1,\n2,\n", [{"grams": 1, "note": None}, {"grams": 2, "note": None}])
    got = load(c, "parcel,grams,\nP1,1200,\nP2,80,fragile\n")
    expect(got.status != 0 or "fragile" in str(got.rows), f"a value in a column without a name is lost: {got}")
    expect_as_clean(c, "a comma at the end of every line", CLEAN.replace("\n", ",\n"))


main(case)
