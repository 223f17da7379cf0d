# needs: kafka
"""docs/tables.md, "Undoing writes in a keyed table". The parcels come only from Kafka's producers, and consumers read them. The page's undo loaded a new table over HTTP.
With the producers' next record that table has both kinds of rows, so every consumer gets POLICY_VIOLATION, a new one too, for as long as one loaded row is left.
A new consumer must be served, and the undo must either work or stop with nothing changed. The control has no undo."""
import json

from _copies import Consumer, produce
from _user_common import CONTROL, create_parcels, scan, undo
from harness import Cluster, expect, main


def send(c, token, *rows):
    admin, c.token = c.token, token
    assert len(produce(c, "parcels", *((row["parcel"], json.dumps(row)) for row in rows))) == len(rows)
    c.token = admin


def case():
    c = Cluster("--nodes 1")
    create_parcels(c)
    york, leeds = (c.new_token(name, "append") for name in ("york", "leeds"))
    send(c, leeds, scan("P1", 1, "collected"), scan("P2", 1, "collected"))
    good = c.call("GET", "/v1/tables/parcels/rows").ok().headers["Turntable-Version"]
    send(c, york, scan("P1", 20, "garbage"))
    assert not Consumer(c, "parcels").to_the_end().error
    if not CONTROL:
        before, complaints = c.rows("parcels"), undo(c, good)
        is_mended = sorted(row["status"] for row in c.rows("parcels")) == ["collected"] * 2
        expect(c.rows("parcels") == before if complaints else is_mended, f"the undo said {complaints!r}, and left {c.rows('parcels')}")
    send(c, leeds, scan("P1", 2, "delivered"))
    error = Consumer(c, "parcels").to_the_end().error
    expect(not error, f"after the page's undo, a new consumer gets {error and error.name()}")


main(case)
