"""A line of only spaces stops `load`, as a row with too few fields. It must pass over it, as over an empty one. In quotes such a line is part of a value,
and a row that is really short must still stop it."""
from _loading import CLEAN, expect_as_clean, expect_loaded, load
from harness import Cluster, expect, main


def case() -> None:
    c, lines = Cluster("--nodes 1"), CLEAN.splitlines(keepends=True)
    expect_loaded(c, "blank lines in quotes", 'grams,note\n1,"a\n\n   \nb"\n', [{"grams": 1, "note": "a\n\n   \nb"}])
    got = load(c, "".join([*lines[:2], "003501230000000020,York\n", *lines[2:]]))
    expect(got.status != 0, f"with a short row, {got}")
    expect_as_clean(c, "lines of spaces", "".join([*lines[:2], "   \n", "\n", *lines[2:], " \n"]))


main(case)
