"""One table's trouble must not reach another. kafkajs sends once to a table that was dropped, and that send fails.
Its next send, to a table that exists, must succeed."""
# needs: kafka
import os, subprocess
from harness import Cluster, expect, main
from _ingest_kafka import brokers

SCRIPT = """
const { Kafka, logLevel } = require("kafkajs"), [broker, password] = process.argv.slice(1), retry = { retries: 2 };
const producer = new Kafka({ brokers: [broker], sasl: { mechanism: "plain", username: "any", password }, retry, logLevel: logLevel.NOTHING }).producer();
const send = (topic) => producer.send({ topic, messages: [{ value: '{"id": 1}' }] }).then(() => "sent", (error) => error.message).then(console.log);
producer.connect().then(() => send("gone")).then(() => send("scans")).then(() => process.exit());
"""


def case():
    cluster = Cluster("--nodes 1")
    for table in "gone", "scans":
        cluster.create(table, id="long")
    cluster.call("DELETE", "/v1/tables/gone").ok()
    first, second = subprocess.check_output(["node", "-e", SCRIPT, brokers(cluster)[0], cluster.token], text=True,
                                            env={**os.environ, "NODE_PATH": ".venv-kafka/node_modules"}).splitlines()
    assert first != "sent"
    expect(second == "sent", f"the send to the table that exists failed: {second}")


main(case)
