# needs: kafka
# takes: 60
"""docs/kafka.md: in a table with `_turntable_value`, consumers get each record's key, value, headers and timestamp as they were sent, at the offset that
its producer was told. Java's client and librdkafka send random bytes, JSON, tombstones and empty values to a topic that makes its own table.
Both read them back after a killed node, renames, a delete and its erasure, and a restore without the catalog."""
import base64
import json
import os
import random
import shutil
import subprocess
import time

from _kafka_clients import brokers, consumer, producer
from confluent_kafka import OFFSET_BEGINNING, TopicPartition
from harness import Cluster, expect, main, wait_until

TOPIC, PARTITIONS, SECRET = "any.bytes", 16, b"a-value-that-must-be-erased"


def draw(rng, count):
    """Returns (partition, timestamp, key, value, headers) for each record."""
    def some():
        return rng.choice([None, b"", b"\0" * 8, rng.randbytes(rng.choice([1, 5, 40, 3000]))])

    def value():
        row = {"parcel": f"P{rng.randrange(99)}", "volts": rng.choice([3, 3.5, "many", None]), "_turntable_arrived": "never"}
        return rng.choice([some(), some(), json.dumps(row, indent=rng.choice([None, 1])).encode(), b'{"a":1}\n{"a":2}\n', b"{}", rng.randbytes(rng.choice([9, 70_000]))])

    return [(rng.randrange(PARTITIONS), rng.choice([1, 1_800_000_000_000 + rng.randrange(10**9), 2**55]), some(), value(),
             tuple((rng.choice(["", "trace", "ü"]), some()) for _ in range(rng.randrange(3)))) for _ in range(count)]


def spelt(data):
    return "null" if data is None else "x" + data.hex()


def unspelt(word):
    return None if word == "null" else bytes.fromhex(word[1:])


class Java:
    """Drives test/kafka/Exact.java."""

    @staticmethod
    def run(c, mode, lines):
        login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="any" password="{c.token}";'
        settings = f"bootstrap.servers={','.join(brokers(c))}", "security.protocol=SASL_PLAINTEXT", "sasl.mechanism=PLAIN", f"sasl.jaas.config={login}"
        words = ["java", "-Xmx512m", "-XX:-UsePerfData", "-cp", ".venv-kafka/jars/*", "test/kafka/Exact.java", mode, TOPIC, *settings]
        return [line.split() for line in subprocess.run(words, input="\n".join(lines), stdout=subprocess.PIPE, text=True, check=True, timeout=200).stdout.splitlines()]

    def send(self, c, records):
        lines = [" ".join([str(p), str(at), spelt(key), spelt(value), *(f"{spelt(k.encode())} {spelt(v)}" for k, v in headers)]) for p, at, key, value, headers in records]
        return [int(offset) for offset, in self.run(c, "send", lines)]

    def read(self, c):
        return [(int(offset), (int(p), int(at), unspelt(key), unspelt(value), tuple((unspelt(k).decode(), unspelt(v)) for k, v in zip(headers[::2], headers[1::2]))))
                for offset, p, at, key, value, *headers in self.run(c, "read", [])]


class Librdkafka:
    def send(self, c, records, halfway=lambda: None):
        client, told = producer(c, compression_type="lz4"), {}
        for n, (p, at, key, value, headers) in enumerate(records):
            client.produce(TOPIC, value, key, p, timestamp=at, headers=list(headers), on_delivery=lambda error, m, n=n: told.update({n: error or m.offset()}))
            if n == len(records) // 2:
                assert wait_until(lambda: client.poll(0.01) or told, 60)
                halfway()
        assert client.flush(120) == 0 and all(isinstance(offset, int) for offset in told.values()), told
        return [told[n] for n in range(len(records))]

    def read(self, c):
        client, got, unread, end = consumer(c, enable_partition_eof=True, fetch_wait_max_ms=50), [], set(range(PARTITIONS)), time.monotonic() + 90
        client.assign([TopicPartition(TOPIC, p, OFFSET_BEGINNING) for p in unread])
        while unread:
            assert time.monotonic() < end, f"the partitions {unread} have not ended"
            for m in client.consume(1000, 0.1):
                if not m.error():
                    got.append((m.offset(), (m.partition(), m.timestamp()[1], m.key(), m.value(), tuple(m.headers() or ()))))
                elif m.error().name() == "_PARTITION_EOF":
                    unread.discard(m.partition())
        client.close()
        return got


def kept_in(c, version):
    """How many of the records that are to be erased an earlier version still has."""
    return sum(SECRET in base64.b64decode(row["_turntable_value"] or "") for row in c.rows("second", f"?version={version}&partial=true&columns=_turntable_value"))


def case():
    seed = int(os.environ.get("SEED") or random.randrange(1 << 30))
    c, rng, java, rd, sent = Cluster("--nodes 3", epoch_length="100ms", erase_within="12s"), random.Random(seed), Java(), Librdkafka(), {}

    def send(client, records, **more):
        sent.update(zip(client.send(c, records, **more), records, strict=True))

    def check(when, *clients):
        for client in clients:
            got = client.read(c)
            wrong = [offset for offset, record in got if sent.get(offset) != record]
            expect(not wrong and sorted(dict(got)) == sorted(sent) and len(got) == len(sent),
                   f"seed {seed}, {when}: {type(client).__name__} got {len(got)} of {len(sent)} records, and other ones at {wrong[:5]}")

    c.cli("topic", "set", TOPIC, "first", "--evolve").check_returncode()
    send(java, draw(rng, 300))
    send(rd, draw(rng, 300), halfway=lambda: c.kill(c.nodes[2]))
    c.start(c.nodes[2])
    assert len(sent) == 600 and c.await_ready()
    check("after a node was killed", java, rd)
    rows = c.rows("first")
    expect(len(rows) == 600 and not c.call("GET", "/v1/tables/first/rejects").ok().text, f"600 records have made {len(rows)} rows")
    tombstones = sum(row["_turntable_error"] == "tombstone" for row in rows)
    expect(tombstones == sum(record[3] is None for record in sent.values()), f"{tombstones} rows are tombstones")

    for words in ("add-column", "first", "parcel:string"), ("rename-column", "first", "parcel", "item"), ("rename", "first", "second"), ("topic", "set", TOPIC, "second", "--evolve"):
        c.cli(*words).check_returncode()
    send(rd, draw(rng, 100))
    check("after renames", rd)

    doomed = [(3, 5, b"doomed", value, ()) for value in (SECRET, b'{"parcel":"%s"}' % SECRET)]
    send(rd, doomed)
    version = c.call("GET", "/v1/tables/second").ok().json()["version"]
    assert kept_in(c, version) == 2
    c.cli("delete", "second", "--where", "_turntable_key=ZG9vbWVk", "--yes").check_returncode()
    sent = {offset: record for offset, record in sent.items() if record not in doomed}
    check("after a delete", rd)
    expect(wait_until(lambda: not kept_in(c, version), 120, 0.5), "an earlier version still has the deleted records' bytes")

    send(rd, draw(rng, 100))
    c.kill(*c.nodes)
    c.down()
    shutil.rmtree(c.directory / "catalog-1")
    c.cli("restore").check_returncode()
    c.up()
    check("after erasure and a restore", java, rd)


main(case)
