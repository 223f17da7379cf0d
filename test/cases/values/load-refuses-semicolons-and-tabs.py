"""`load` stops and asks for `--delimiter` although the file shows what its separator is. It must find a semicolon, a tab or a bar by itself,
and take none that is only in the values for the separator."""
from _loading import CLEAN, expect_as_clean, expect_loaded
from harness import Cluster, main


def case() -> None:
    c = Cluster("--nodes 1")
    expect_loaded(c, "semicolons and bars in the values", "parcel,tags\nP1,a;b;c\nP2,d|e;f;g\n", [{"parcel": "P1", "tags": "a;b;c"}, {"parcel": "P2", "tags": "d|e;f;g"}])
    expect_loaded(c, "a --delimiter", "a;b|c\nx;y|z\n", [{"a;b": "x;y", "c": "z"}], "--delimiter", "|")
    for name, separator in {"semicolons": ";", "tabs": "\t", "bars": "|"}.items():
        expect_as_clean(c, name, CLEAN.replace(",", separator))
    expect_loaded(c, "commas in the values", "parcel;to\nP1;Smith, Anna, Dr\nP2;Jones, Bob\n", [{"parcel": "P1", "to": "Smith, Anna, Dr"}, {"parcel": "P2", "to": "Jones, Bob"}])


main(case)
