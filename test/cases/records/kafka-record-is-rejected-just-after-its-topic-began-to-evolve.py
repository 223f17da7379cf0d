# needs: kafka
"""For a second after a topic was set to evolve, other nodes make a reject of a record that needs a wider column. Its producer is not told.

docs/kafka.md: with --evolve, a later schema "widens types where it needs to".
A node reads the topics again before it rescues or rejects an unknown field, but not before it rejects a value that does not fit."""
import http.server
import json
import struct
import threading
import time

from _ingest_kafka import _varint
from _kafka_clients import producer, send
from harness import Cluster, expect, main


class Registry(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.dumps({"schema": json.dumps({"type": "record", "name": "Scan", "fields": [{"name": "id", "type": "long"}]})}).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


def rejects(cluster, topic, pause):
    cluster.create(topic, id="int")
    cluster.call("PUT", f"/v1/topics/{topic}", {"table": topic}).ok()
    writer, frame = producer(cluster, linger_ms=0), struct.pack(">bi", 0, 1)
    for partition in range(16):
        send(writer, topic, [frame + _varint(1)], partition)
    cluster.call("PUT", f"/v1/topics/{topic}", {"table": topic, "evolve": True}, node=len(topic)).ok()
    time.sleep(pause)
    for partition in range(16):
        send(writer, topic, [frame + _varint(1 << 40)], partition)
    return len(cluster.call("GET", f"/v1/tables/{topic}/rejects").ok().lines())


def case():
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 8081), Registry).serve_forever, daemon=True).start()
    cluster = Cluster(schema_registry="http://127.0.0.1:8081")
    assert rejects(cluster, "control", 2) == 0
    counts = [rejects(cluster, "s" * length, 0) for length in range(1, 7)]
    expect(not any(counts), f"of 16 records that were sent after the topic evolved, these many became rejects in six tries: {counts}")


main(case)
