"""docs/reference/load.md: load stops where a column's type would "fill CSV's `3.50123E+17` with zeros, unless you give --allow-rounding".

A load diverts such a row because the table lacks its column. The column is added, and `rejects --resend` stores 350123000000000000 and deletes the reject.
It does hold back 007 and 1.200 in that case. The control loads the file after the column has been added."""
from _loading import load
from harness import Cluster, expect, main

FILE = "id,sscc\n1,3.50123E+17\n"


def case():
    c = Cluster("--nodes 1")
    c.create("control", id="long", sscc="long")
    assert load(c, FILE, "--bad-rows", "divert", table="control").stopped_naming("digits")
    c.create("scans", id="long")
    load(c, FILE, "--bad-rows", "divert", table="scans")
    assert c.cli("add-column", "scans", "sscc:long").returncode == 0
    done = c.cli("rejects", "scans", "--resend")
    expect(not c.rows("scans"), f"resend has made up the last digits of {c.rows('scans')}: {done.stdout}")


main(case)
