# needs: kafka
"""C1. One row over HTTP shuts out the consumers of a keyed table that has had only Kafka's records. `load` sent it without asking, and so did
`rejects --resend`, even for a reject that had come over HTTP. Each must stop, and go on only with every flag that it asks for."""
import json

from _copies import Consumer, keyed, produce
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "parcels", "at:long:required", flags="--newest-by at")
    assert produce(c, "parcels", ("1", json.dumps({"id": 1, "at": 1})))
    assert c.call("POST", "/v1/tables/parcels/rows?bad_rows=divert", [{"id": 2, "at": 1, "grams": 80}]).ok().json()["rejected"] == 1
    c.cli("add-column", "parcels", "grams:long").check_returncode()
    load, resend, line = ["load", "--table", "parcels"], ["rejects", "parcels", "--resend"], '{"id": 3, "at": 1}\n'

    for words, asked in (load, "--mix-with-kafka"), ([*resend, "--replace-later"], "--mix-with-kafka"), ([*resend, "--mix-with-kafka"], "--replace-later"):
        done = c.cli(*words, stdin=line)
        expect(done.returncode and asked in done.stderr and len(c.rows("parcels")) == 1, f"{words} said {done.stdout}{done.stderr}")
    expect(not Consumer(c, "parcels").to_the_end().error, "a consumer is refused")

    c.cli(*load, "--mix-with-kafka", stdin=line).check_returncode()
    c.cli(*resend, "--replace-later").check_returncode()  # The table has both kinds already.
    assert sorted(row["id"] for row in c.rows("parcels")) == [1, 2, 3]


main(case)
