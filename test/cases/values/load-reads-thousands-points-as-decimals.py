"""In a German export, 1.200 grams stand beside a charge of 4,50. `load` stores 1.2 and the string "4,50", and in an `int` column it takes 2.000 for 2.
It must give what the plain file gives, or stop with nothing loaded and name `--decimal-comma`."""
from _loading import load
from harness import Cluster, expect, main

GERMAN = "parcel;grams;charge\nP1;1.200;4,50\nP2;80;12,25\nP3;14.500;1.234,75\n"
PLAIN = "parcel,grams,charge\nP1,1200,4.50\nP2,80,12.25\nP3,14500,1234.75\n"


def case() -> None:
    c = Cluster("--nodes 1")
    semicolons = lambda text, *flags, **more: load(c, text, "--delimiter", ";", *flags, **more)
    for got in load(c, "parcel,kg\nP1,1.200\nP2,0.080\nP3,14.5\n"), semicolons("parcel;kg\nP1;1.200\nP2;0.080\nP3;14.5\n"):
        expect(got.values("kg") == [1.2, 0.08, 14.5], f"where the points can only be decimal, {got}")

    clean, got = load(c, PLAIN), semicolons(GERMAN)
    expect(got.equals(clean) or got.stopped_naming("--decimal-comma"), f"1.200, 80 and 14.500 grams became {got.values('grams')}: {got}")
    c.create("chosen", parcel="string", grams="int", charge="string")
    got = semicolons("parcel;grams;charge\nP1;2.000;4,50\nP2;80;12,25\n", table="chosen")
    expect(got.values("grams") == [2000, 80] or got.stopped_naming("--decimal-comma"), f"in an int column, 2.000 and 80 became {got.values('grams')}: {got}")
    got = semicolons(GERMAN, "--decimal-comma")
    expect(got.equals(clean), f"with --decimal-comma, {got}")
    got = semicolons("parcel;kg\nP1;1.200\nP2;14.500\n", "--decimal-point")
    expect(got.values("kg") == [1.2, 14.5], f"with --decimal-point, {got}")


main(case)
