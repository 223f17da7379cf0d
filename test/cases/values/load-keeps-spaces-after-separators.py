"""With ", " between its fields, a file gets columns such as " grams", all strings, with values such as " 1200". Spaces behind a header's names are kept too.
`load` must give what the file without them gives, or stop with nothing loaded and name the spaces. Those that are part of a value must stay."""
from _loading import CLEAN, load
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    got = load(c, 'parcel,note,grams\nP1," in quotes ",1\nP2, indented,2\nP3,"one, two",3\n')
    expect(got.values("note") == [" in quotes ", " indented", "one, two"], f"values with spaces of their own became {got.values('note')}: {got}")

    clean, (header, rows) = load(c, CLEAN), CLEAN.split("\n", 1)
    for text in CLEAN.replace(",", ", "), header.replace(",", " ,") + " \n" + rows:
        got = load(c, text)
        expect(got.equals(clean) or got.stopped_naming("space"), f"the first row is {got.rows[:1]}: {got}")


main(case)
