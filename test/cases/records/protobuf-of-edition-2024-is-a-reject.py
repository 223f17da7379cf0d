# needs: kafka
"""docs/reference/kafka.md: framed Protobuf becomes a row, and no limit names an edition.

A node can't compile a schema of edition 2024, which the tests' own protobuf package takes. So every record is acknowledged and becomes a reject,
which no read or consumer gets, where a refusal would have kept it with its producer. With CONTROL=1 the edition is 2023."""
import os

from _specs_registry import errors, produce, start
from harness import expect, main


def case():
    c, registry = start()
    frame = registry.add(f'edition = "{2023 if os.environ.get("CONTROL") else 2024}"; message Scan {{ int64 id = 1; }}', "PROTOBUF")
    c.create("scans", id="long")
    produce(c, "scans", frame + b"\0\x08\x07")
    expect(c.rows("scans") == [{"id": 7}], f"the record was acknowledged, the table has {c.rows('scans')}, and its rejects say {errors(c, 'scans')}")


main(case)
