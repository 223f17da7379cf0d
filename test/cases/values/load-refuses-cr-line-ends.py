"""Excel's "CSV (Macintosh)" ends its lines with a carriage return alone. `load` takes the whole file for one line, and refuses it. It must read the rows.
In quotes, a carriage return is part of the value."""
from _loading import CLEAN, expect_as_clean, expect_loaded
from harness import Cluster, main


def case() -> None:
    c, quoted = Cluster("--nodes 1"), [{"grams": 1, "note": "a\rb"}]
    expect_loaded(c, "a carriage return in quotes", 'grams,note\n1,"a\rb"\n', quoted)
    expect_as_clean(c, "CR LF", CLEAN.replace("\n", "\r\n"))
    expect_as_clean(c, "CR alone", CLEAN.replace("\n", "\r"))
    expect_loaded(c, "CR alone, and in quotes", 'grams,note\r1,"a\rb"\r', quoted)


main(case)
