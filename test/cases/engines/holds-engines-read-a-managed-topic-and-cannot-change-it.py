# needs: readers kafka
"""docs/kafka.md: engines can read the table of a topic that Kafka's tools manage, and nothing but its producers can write to it.
A compacted topic shows each key's last value. A row from an engine could fall into a partition that no consumer knows."""
import subprocess

from _engines_common import attempt, duckdb, pyiceberg
from harness import Cluster, expect, main

# The engines' environment has no Kafka client.
PRODUCE = """
import sys, confluent_kafka, confluent_kafka.admin
settings = {"bootstrap.servers": sys.argv[1], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any", "sasl.password": sys.argv[2]}
admin, producer = confluent_kafka.admin.AdminClient(settings), confluent_kafka.Producer(settings | {"enable.idempotence": True})
for policy in "delete", "compact":
    admin.create_topics([confluent_kafka.admin.NewTopic(policy, 40, 1, config={"cleanup.policy": policy})])[policy].result()
    for key, value in (b"a", b"old"), (b"b", b"gone"), (b"a", bytes([255, 0])), (b"b", None), (b"", b""):
        producer.produce(policy, value, key, partition=39)
assert producer.flush(60) == 0
"""
VALUES = {"delete": [b"old", b"gone", b"\xff\0", None, b""], "compact": [b"\xff\0", b""]}


def case():
    c = Cluster("--nodes 1")
    subprocess.run([".venv-kafka/bin/python", "-c", PRODUCE, c.parts[c.nodes[0]]["kafka"], c.token], check=True)
    for topic, values in VALUES.items():
        name, db = c.call("GET", f"/v1/topics/{topic}").ok().json()["table"], duckdb(c)
        table = pyiceberg(c).load_table(name)
        rows, before = table.scan().to_arrow(), c.rows(name)
        read = {"PyIceberg": rows["_turntable_value"].to_pylist(), "DuckDB": [row[0] for row in db.sql(f"SELECT _turntable_value FROM tt.{name}").fetchall()]}
        for engine, got in read.items():
            expect(sorted(got, key=repr) == sorted(values, key=repr), f"{engine} reads {got} from {topic}")
        for change, statement in {
            "an append": lambda table=table, rows=rows: table.append(rows),
            "a new column": lambda table=table, rows=rows: table.update_schema().union_by_name(rows.rename_columns({"_turntable_error": "note"}).schema).commit(),
            "an insert": lambda db=db, name=name: db.execute(f"INSERT INTO tt.{name} SELECT * FROM tt.{name}"),
            "a rename": lambda name=name: pyiceberg(c).rename_table(name, "default.mine"),
            "a drop": lambda name=name: pyiceberg(c).drop_table(name),
        }.items():
            print(change, refusal := attempt(statement))
            expect(refusal and c.rows(name) == before, f"{change} has changed the table of {topic}")


main(case)
