"""L8: `load` stops where a type would round a value, unless it is given --allow-rounding.

For a float column it compares the float with the number's double, and not with the number. So 9007199254740993, at which it stops for a double column,
is rounded into a float column with no word. With CONTROL=1 the column is a double."""
import os

from _loading import load
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("t", name="string", n="double" if os.environ.get("CONTROL") else "float")
    got = load(c, "name,n\nP1,9007199254740993\n", table="t")
    expect(got.status != 0 and not got.rows, f"{got} {got.rows}")


main(case)
