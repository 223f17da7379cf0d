# needs: kafka
"""docs/reference/kafka.md: "The same deserializer reads an equal value". A keyed table gets only Avro records, and a delete takes two keys.
Their tombstones came as JSON, at which a registry's deserializer fails. It passes only a null, and the record must still say which key has gone."""
import json

from _copies import keyed
from _kafka_clients import consumer, take
from _specs_registry import avro, produce, record, start
from confluent_kafka import TopicPartition
from harness import expect, main


def case() -> None:
    c, registry = start()
    frame = registry.add(schema := record("Parcel", id="long", state="string"))
    keyed(c, "parcels", "state:string")
    value = [frame + avro(schema, {"id": n, "state": "sent"}) for n in range(3)]
    produce(c, "parcels", (b"P0", value[0]), (b"P1", value[1]), value[2], b'{"id": 3, "state": "sent"}')
    c.call("DELETE", "/v1/tables/parcels/rows?where=id.gt.0").ok()
    (client := consumer(c)).assign([TopicPartition("parcels", 0, 0)])
    records, errors = take(client, 4, 30)
    got = [(m.key(), m.value(), dict(m.headers() or [])) for m in records]
    assert len(got) == 4 and not errors, (got, errors)
    cause = {"turntable-cause": b"delete"}
    wanted = [(b"P0", value[0], {}), (b"P1", None, cause | {"turntable-key": b'{"id":1}'}), (None, None, cause | {"turntable-key": b'{"id":2}'})]
    expect(got[:3] == wanted, f"the consumer of Avro records got {got[:3]}")
    expect(json.loads(got[3][1]) == {"id": 3, "state": None, "_turntable_deleted": True}, f"the tombstone of a JSON record is {got[3]}")


main(case)
