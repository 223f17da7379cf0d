# fails: s, a write to the other table gets
# needs: kafka
"""docs/security.md: a nearly full store refuses the tokens that have written most, and a quota limits what a token writes to the whole cluster.
Neither counts a Kafka consumer's commits, each of which is a write to turntable.consumer_groups that stays until it is erased, days later.
A token that may only read one table, with a quota of 1,000 bytes a second, fills the bundled store with them. Writes to another table must go on."""
from confluent_kafka import Consumer, KafkaException, TopicPartition
from harness import *


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=280m", "disk", directory / "store"], check=True)
    c = Cluster("--nodes 1", directory=directory)
    c.create("theirs"), c.create("other")
    noise = lambda: [{"id": 1, "val": os.urandom(2_000_000).hex()}]
    c.append("other", noise()).ok()
    token = c.new_token("analyst", "read", tables=["theirs"], quota={"bytes_per_second": 1000})
    consumer = Consumer({"bootstrap.servers": c.parts["node-1"]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
                         "sasl.username": "any", "sasl.password": token, "group.id": "billing"})
    size, began, commits = 0 if os.environ.get("CONTROL") else 2000, time.monotonic(), 0
    try:
        while time.monotonic() < began + 60:
            consumer.commit(offsets=[TopicPartition("theirs", p, commits, os.urandom(size).hex()) for p in range(16)], asynchronous=False)
            commits += 1
    except KafkaException as error:
        print(error)
    took, reply = time.monotonic() - began, c.append("other", noise())
    expect(reply.status == 200, f"after {commits} commits in {took:.0f} s, a write to the other table gets {reply.status} {reply.text[:200]}")


main(case)
