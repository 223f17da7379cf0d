# needs: readers
"""docs/reference/iceberg.md: a held-up commit gives way to a rerun with the very same rows, so "a job that finds no row after a 504 then doubles nothing".

The digest of those rows is taken after the node has filled `_turntable_arrived`, so no two tries agree in a table that has that column.
Every table that a topic creates has it, and every one from `create --provenance`. With CONTROL=1 the table lacks the column."""
import http.server
import json
import os
import threading
import time

import pyarrow
from _engines_common import attempt, ids, pyiceberg
from harness import Cluster, expect, main


class Gateway(http.server.BaseHTTPRequestHandler):
    """Answers a commit with 504, and keeps it in `delayed`."""
    cluster, delayed = None, []

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        path, headers = self.path, {key: value for key, value in self.headers.items() if key.lower().startswith("x-")}
        if b'"requirements"' in body:
            self.delayed.append(lambda: self.cluster.call("POST", path, body, headers=headers))
            status, text = 504, json.dumps({"error": {"message": "gateway timeout", "type": "GatewayTimeout", "code": 504}})
        else:
            reply = self.cluster.call(self.command, path, body or None, headers=headers)
            status, text = reply.status, reply.text
        self.send_response(status)
        self.send_header("Content-Length", str(len(text.encode())))
        self.end_headers()
        self.wfile.write(text.encode())

    do_GET = do_POST = relay

    def log_message(self, *_):
        pass


def case():
    Gateway.cluster = cluster = Cluster("--nodes 2")
    gateway = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()
    cluster.cli("create", "scans", "id:long", "val:string", *([] if os.environ.get("CONTROL") else ["--provenance"])).check_returncode()
    cluster.append("scans", [{"id": 0}]).ok()

    def append(url):
        pyiceberg(cluster, url=url).load_table("default.scans").append(pyarrow.table({"id": [1], "val": ["job"]}))
    assert "CommitStateUnknown" in attempt(lambda: append(f"http://127.0.0.1:{gateway.server_port}"))
    time.sleep(5)
    assert ids(cluster, "scans") == [0]
    append(cluster.url(1))
    late = Gateway.delayed.pop()()
    got = ids(cluster, "scans")
    expect(got == [0, 1], f"the job found no row after a 504 and appended the same row again. The first request then got {late.status}, and the table has {got}")


main(case)
