# needs: python
"""docs/reference/clients.md: "`pd.NA`, `NaT` and a NaN in a pandas frame are null." A frame's spare columns are folded into dicts for a json column,
and one has a gap. 143dcc3b stored a null. Now the client spells it NaN, which is no JSON, and the whole frame is refused.

The control has no gap."""
import pandas
import turntable
from harness import Bug, Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    db = turntable.Client(c.url(), c.token)

    def land(table, grams):
        db.create_table(table, {"id": "long", "extra": "json"})
        frame = pandas.DataFrame({"id": [1, 2], "grams": grams})
        db.append(table, frame[["id"]].assign(extra=frame[["grams"]].to_dict("records")))
        return [row["extra"]["grams"] for row in c.rows(table)]

    assert land("control", [1.5, 2.5]) == [1.5, 2.5]
    try:
        got = land("scans", [1.5, None])
    except turntable.Refused as refusal:
        raise Bug(f"a frame with a NaN in a dict was refused: {refusal}") from refusal
    expect(got == [1.5, None], f"it landed as {got}")


main(case)
