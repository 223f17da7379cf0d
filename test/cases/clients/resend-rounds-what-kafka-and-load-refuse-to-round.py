# needs: kafka
"""docs/reference/kafka.md: "A whole number in JSON is never rounded, so 9007199254740993 does not fit a double". docs/reference/load.md: load stops where a
type would round a value. `rejects --resend` sends such a reject as plain HTTP, which rounds it. It reports success and deletes the reject, which was the only
copy of the number. The control is that a direct load stops, and that a resend into a long keeps every digit."""
import json

from _outside_records import Topic, start
from harness import expect, main

NUMBER = 9007199254740993
LINE = json.dumps({"id": 1, "x": NUMBER}) + "\n"


def case():
    c, _ = start()

    def resent(table):
        """Returns the table's values, or the number itself while a reject keeps it."""
        c.cli("rejects", table, "--resend")
        kept = c.call("GET", f"/v1/tables/{table}/rejects").ok().lines()
        return [row["x"] for row in c.rows(table)] + [NUMBER] * len(kept)

    for kind in "long", "double":
        c.create(kind, id="long")
        c.cli("load", "--table", kind, "--bad-rows", "divert", stdin=LINE)
        c.call("POST", f"/v1/tables/{kind}/columns", {"name": "x", "type": kind}).ok()
    assert resent("long") == [NUMBER]
    assert "would round" in c.cli("load", "--table", "double", "--as", "direct", stdin=LINE).stderr
    topic = Topic(c, "id:long x:double")
    assert not topic.send(LINE) and "would round" in topic.rejects()[0]
    stored = {"kafka": resent(topic.name), "load": resent("double")}
    expect(stored == {"kafka": [NUMBER], "load": [NUMBER]}, f"resend stored {stored} for {NUMBER}, and deleted the rejects")


main(case)
