# needs: kafka
# takes: 120
# seconds: 600
"""docs/reference/kafka.md blames Debezium for two losses. This shows both with Apache's broker, and no node: it resumes past the rest of a COPY, and its second snapshot has no deletes.
If it fails, the blame may be ours, or Debezium has been mended. This needs Debian's postgresql and .venv-connect."""
import json
import os
import sys
import tempfile
import types

import confluent_kafka
import confluent_kafka.admin
from _specs_debezium import Postgres, connect, log_of, only, restart
from harness import expect, in_time, main, wait_until

sys.path.append("test/kafka")
os.environ["KAFKA_BROKER_CLASSPATH"] = ".venv-kafka/broker/*"
from compare import Kafka

ROWS = 100_000


class Copy:
    """Applies a topic's events in their order."""

    def __init__(self, settings, table):
        self.consumer, self.ids = confluent_kafka.Consumer(settings | {"group.id": table}), set()
        self.consumer.assign([confluent_kafka.TopicPartition(f"shop.public.{table}", 0, 0)])

    def read(self):
        for record in self.consumer.consume(10_000, 0.5):
            if not record.error() and record.value():
                event = json.loads(record.value())["payload"]
                self.ids.add(event["after"]["id"]) if event["after"] else self.ids.discard(event["before"]["id"])
        return self.ids


def case():
    with Postgres() as source, Kafka(tempfile.mkdtemp(), 1, "secret") as kafka:
        settings = kafka.settings() | {"sasl.username": "any", "sasl.password": "secret"}
        admin = confluent_kafka.admin.AdminClient(settings)
        admin.list_topics(timeout=120)
        for made in admin.create_topics([confluent_kafka.admin.NewTopic(f"shop.public.{table}", 1, 1, config={"max.message.bytes": 16 << 20}) for table in ("notes", "orders")]).values():
            made.result()
        broker = types.SimpleNamespace(token="secret", nodes=[0], parts={0: {"kafka": settings["bootstrap.servers"]}})
        source.sql("create table notes (id bigint primary key, body text); create table orders (like notes including all); insert into notes values (0); insert into orders values (1), (2)")
        source.send_whole_rows()

        orders = Copy(settings, "orders")
        worker = connect(broker, ["offset.flush.interval.ms=600000"], [only("orders"), "slot.name=orders"])
        assert wait_until(lambda: orders.read() == {1, 2}, 120), log_of(worker)
        worker.kill()
        worker.wait()
        source.sql("delete from orders where id = 1; insert into orders values (3)")
        worker = restart(worker)
        assert wait_until(lambda: 3 in orders.read(), 120)
        source.sql("insert into orders values (4)")
        assert wait_until(lambda: 4 in orders.read(), 60)
        worker.kill()
        expect(1 in orders.read(), "the delete from between two snapshots has come")

        notes = Copy(settings, "notes")
        worker = connect(broker, source=[only("notes")])
        assert wait_until(lambda: notes.read() == {0}, 120)
        source.sql(f"copy (select n, '' from generate_series(1, {ROWS}) n) to '{source.directory}/rows'")
        source.sql(f"copy notes from '{source.directory}/rows'")
        assert wait_until(lambda: len(notes.read()) > 1, 60)
        restart(worker)
        source.sql("insert into notes values (-1)")
        assert wait_until(lambda: -1 in notes.read(), 240), len(notes.read())
        missing = ROWS + 2 - len(notes.read())
        in_time(missing, "Connect has not stopped between two rows with one position")
        return f"a deleted row has stayed, and {missing} rows of a COPY never came"


main(case)
