# needs: kafka
"""docs/reference/kafka.md: while the registry is down, a batch with an unknown schema gets NOT_ENOUGH_REPLICAS, which producers retry. Only with acks=0
do its records become rejects. kafkajs chooses acks for each send. After one send with acks=0, to any topic, the connection's records with acks=-1
are acknowledged and made rejects too. 22ea3aea had them retried, and they landed. The control sends the first record with acks=-1."""
import http.server
import json
import os
import subprocess
import threading
import time

from harness import Cluster, expect, main

SCRIPT = """
const { Kafka, logLevel } = require("kafkajs");
const [broker, password, topic, acks, id] = process.argv.slice(1);
(async () => {
  const producer = new Kafka({ brokers: [broker], sasl: { mechanism: "plain", username: "any", password }, logLevel: logLevel.NOTHING }).producer();
  await producer.connect();
  await producer.send({ topic: "pings", acks: +acks, messages: [{ value: '{"id":0}' }] });
  await producer.send({ topic, acks: -1, messages: [{ value: Buffer.concat([Buffer.from([0, 0, 0, 0, +id]), Buffer.from([14])]) }] });
  await producer.disconnect();
})();
"""
SCHEMA = json.dumps({"schema": json.dumps({"type": "record", "name": "Scan", "fields": [{"name": "id", "type": "long"}]})}).encode()
first_asked = {}


class Registry(http.server.BaseHTTPRequestHandler):
    """It is down for a second when a schema is first asked for."""

    def do_GET(self):
        is_up = time.time() - first_asked.setdefault(self.path, time.time()) > 1
        self.send_response(200 if is_up else 503)
        self.end_headers()
        self.wfile.write(SCHEMA * is_up)

    def log_message(self, *_):
        pass


def case():
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Registry)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    c = Cluster("--nodes 1", schema_registry=f"http://127.0.0.1:{server.server_port}")
    c.create("pings")

    def after(table, acks, schema):
        c.create(table, id="long")
        subprocess.run(["node", "-e", SCRIPT, "--", c.parts[c.nodes[0]]["kafka"], c.token, table, acks, schema], env={**os.environ, "NODE_PATH": ".venv-kafka/node_modules"}, check=True)
        return c.rows(table), [r["error"] for r in c.call("GET", f"/v1/tables/{table}/rejects").ok().lines()]

    assert after("control", "-1", "1") == ([{"id": 7}], [])
    rows, rejects = after("scans", "0", "2")
    expect(rows == [{"id": 7}], f"a record with acks=-1 was acknowledged, but the table has the rows {rows} and the rejects {rejects}")


main(case)
