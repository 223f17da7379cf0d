"""Files that are meant for Excel begin with a line such as `sep=,`. `load` takes it for the header, and says that a column needs a name. It must pass over that line."""
from _loading import CLEAN, expect_as_clean, expect_loaded
from harness import Cluster, main


def case() -> None:
    c = Cluster("--nodes 1")
    expect_loaded(c, "a column called sep", "sep,oct\nsep=,2\n", [{"sep": "sep=", "oct": 2}])
    expect_as_clean(c, "sep=,", "sep=,\n" + CLEAN)
    expect_as_clean(c, "sep=;", "sep=;\n" + CLEAN.replace(",", ";"))


main(case)
