# fails: none of the next \d+ sound records landed
# needs: kafka
# takes: 70
"""K2 and K14. docs/reference/kafka.md: with keys, idempotent kafkajs fails for good "only if a send runs out of retry.retries, or after a second fault".
Here nothing fails. One send has a sound record for partition 0, and for partition 1 a tombstone that is refused. The first lands, but kafkajs takes back the
numbers of both. Every later send that has a record for partition 0 is then refused, until the program makes a new producer.

With CONTROL=1 the tombstone's key is sound."""
import json
import os
import subprocess

from _copies import keyed
from _kafka_clients import brokers
from harness import Cluster, expect, main

PROGRAM = """
const { Kafka, logLevel } = require("kafkajs");
async function main([broker, password, control]) {
  const producer = new Kafka({ brokers: [broker], sasl: { mechanism: "plain", username: "any", password }, logLevel: logLevel.NOTHING }).producer({ idempotent: true });
  const record = (n) => ({ key: `P${n}`, value: JSON.stringify({ id: `P${n}` }), partition: 0 });
  const send = (...messages) => producer.send({ topic: "parcels", messages }).then(() => "landed", (error) => error.type || error.name);
  await producer.connect();
  await send(record(0), { key: control ? "P99" : Buffer.from([1, 2, 3]), value: null, partition: 1 });
  const answers = [];
  for (const end = Date.now() + 55000; Date.now() < end && answers.length < 20 && !answers.includes("landed"); ) answers.push(await send(record(answers.length + 1)));
  console.log(JSON.stringify(answers));
  process.exit();
}
main(process.argv.slice(1));
"""


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "parcels", key="id:string")
    done = subprocess.run(["node", "-e", PROGRAM, brokers(c)[0], c.token, os.environ.get("CONTROL", "")], check=True, capture_output=True, text=True,
                          env={**os.environ, "NODE_PATH": ".venv-kafka/node_modules"}, timeout=150)
    answers = json.loads(done.stdout)
    expect("landed" in answers, f"none of the next {len(answers)} sound records landed. The answers were {sorted(set(answers))}")


main(case)
