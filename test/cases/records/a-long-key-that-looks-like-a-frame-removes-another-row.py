# needs: kafka
"""Y5 and T9: a tombstone removes the row that its key names, and docs/reference/kafka.md takes "8 bytes ... as from Java's LongSerializer".

The topic's keys are such longs, and its values plain JSON. The registry has the schema "long", as for any other topic with Avro keys. The bytes of the
key 25,198,594 look like that schema's frame around 16,384. While the key has a row, its tombstone is refused. Once it has none, the tombstone is
acknowledged and removes the row 16,384. With CONTROL=1 the registry's first schema is "string"."""
import json
import os
import struct

from _specs_registry import offer, produce, start
from harness import expect, main

LARGE, OTHER = 0x01_80_80_02, 16_384


def case():
    c, registry = start()
    registry.add('"string"' if os.environ.get("CONTROL") else '"long"')
    assert c.cli("create", "unstated", "id:long:required", "--key", "id").returncode == 0
    produce(c, "unstated", (struct.pack(">q", OTHER), json.dumps({"id": OTHER})))
    offer(c, "unstated", (struct.pack(">q", LARGE), None))
    expect(c.rows("unstated") == [{"id": OTHER}], f"without a stated spelling, the tombstone of {LARGE} has removed {OTHER}")

    assert c.cli("create", "orders", "id:long:required", "--key", "id").returncode == 0
    assert c.cli("topic", "set", "orders", "orders", "--keys", "binary").returncode == 0
    produce(c, "orders", *[(struct.pack(">q", n), json.dumps({"id": n})) for n in (OTHER, LARGE)])
    tombstone = struct.pack(">q", LARGE), None
    first = offer(c, "orders", tombstone)
    c.call("DELETE", f"/v1/tables/orders/rows?where=id.eq.{LARGE}").ok()  # as an operator would after that refusal
    second = offer(c, "orders", tombstone)
    expect((first, c.rows("orders")) == ([], [{"id": OTHER}]),
           f"the tombstone of {LARGE} got {first} while it had a row, and {second} afterwards. The table should have {OTHER}, and has {c.rows('orders')}")


main(case)
