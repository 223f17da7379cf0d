# needs: kafka
"""W21: `rejects --resend` "loses no record", and K4: a reject keeps a record's bytes and frame, so that they can be produced again.

While a producer moves from JSON to Avro, one batch leaves a reject of each kind. The command sends the Avro record as a line of NDJSON, where its last
byte, 0x0d for the number -7, passes for a part of the line's end. It becomes a reject without that byte, and the whole one is deleted.
With CONTROL=1 the two records come in batches of their own."""
import base64
import os

import confluent_kafka
from _specs_registry import avro, record, settings, start
from harness import expect, main

SCHEMA = record("Scan", id="long", celsius="int")


def case():
    c, registry = start()
    c.create("scans", id="long")
    framed = registry.add(SCHEMA) + avro(SCHEMA, {"id": 2, "celsius": -7})
    producer = confluent_kafka.Producer(settings(c) | {"enable.idempotence": True, "linger.ms": 1000})
    for value in b'{"id": 1, "celsius": 4}', framed:
        producer.produce("scans", value, partition=0)
        if os.environ.get("CONTROL"):
            producer.flush(30)
    assert producer.flush(30) == 0

    def rejects():
        return [base64.b64decode(reject["record"]) for reject in c.call("GET", "/v1/tables/scans/rejects").ok().lines()]

    assert len(rejects()) == 2 and framed in rejects(), rejects()
    c.cli("add-column", "scans", "celsius:int").check_returncode()
    done = c.cli("rejects", "scans", "--resend")
    expect(framed in rejects() or {"id": 2, "celsius": -7} in c.rows("scans"), f"the reject was {framed}, and now there is only {rejects()}. The command said: {done.stdout}{done.stderr}")


main(case)
