# needs: kafka
"""docs/kafka.md: "Debezium can keep a keyed table equal to a table in another database." The reference advises REPLICA IDENTITY FULL, with which each event has the old row too.

An event in Avro is spelt as JSON, which has no NaN. So a NaN in the old row, which no column is asked to hold, makes a reject of the update
that mends the value, and of the delete of that row. The same events in Connect's JSON are the control."""
import json
import math

from _specs_registry import avro, envelope, errors, event, mirror, offer, start
from harness import expect, main


def events(nan):
    row = lambda key, ratio: {"id": key, "ratio": ratio}
    return [(1, event("c", 1, after=row(1, 1.0))), (1, event("u", 2, row(1, 1.0), row(1, nan))), (1, event("u", 3, row(1, nan), row(1, 2.0))),
            (2, event("c", 4, after=row(2, 1.0))), (2, event("u", 5, row(2, 1.0), row(2, nan))), (2, event("d", 6, row(2, nan)))]


def case():
    c, registry = start()
    source, key = [{"id": 1, "ratio": 2.0}], lambda n: json.dumps({"id": n})

    def play(table, *records):
        """The two events whose new row has the NaN are refused. Each event has a producer of its own, so that the others can land."""
        refused = [bool(offer(c, table, record)) for record in records]
        expect(refused == [False, True, False] * 2, f"in {table}, these were refused: {refused}")

    play(mirror(c, "control", "ratio:double"), *[(key(n), json.dumps(e)) for n, e in events("NaN")])
    assert c.rows("control") == source, c.rows("control")
    frame = registry.add(schema := envelope(ratio="double"))
    play(mirror(c, "loads", "ratio:double"), *[(key(n), frame + avro(schema, e)) for n, e in events(math.nan)])
    expect(c.rows("loads") == source, f"the source has {source}, and the table has {c.rows('loads')}. The last reject says: {errors(c, 'loads')[-1:]}")


main(case)
