# fails: not the JSON "30600000000"
# needs: kafka
"""docs/reference/kafka.md: "Debezium's default types are converted to the columns' types." A time of day has a `string` column here, as
from Avro and Parquet. Debezium's default for a TIME is not converted, so every event with one is acknowledged and becomes a reject."""
from _outside_records import Topic, avro_record, event, landed, start, with_schema
from harness import expect, main

ROW, STORED = {"id": 1, "opens": 30_600_000_000}, [{"id": 1, "opens": "08:30:00"}]


def case():
    c, registry = start()
    plain = Topic(c, topic="--evolve")
    assert not plain.send(registry.avro(avro_record("Depot", id="long", opens={"type": "long", "logicalType": "time-micros"}))(ROW)) and plain.rows() == STORED
    rows, rejects = landed(c, "opens:string", with_schema(event("c", ROW), id="int64", opens={"type": "int64", "name": "io.debezium.time.MicroTime"}))
    expect([row["opens"][:8] for row in rows] == ["08:30:00"], f"the event gave {rows} and the rejects {rejects}")


main(case)
