# needs: readers
"""docs/engines.md: "After a 504 (`CommitStateUnknownException`) or a lost answer, it has landed whole or not at all. Check which before you run the statement again."
A gateway gives up on an append with 504, but its request is still on its way. The job checks, finds no row, and appends again, as it is told to.
The first request then arrives. It must not land any more, as it would not in a catalog that honours `assert-ref-snapshot-id`. It lands, and the row is doubled."""
from _engines_common import *
from harness import *


class Gateway(http.server.BaseHTTPRequestHandler):
    """Answers a commit with 504, and keeps it in `delayed`."""
    cluster, delayed = None, []

    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        send = lambda: self.cluster.call(self.command, path, body or None, headers=headers)
        path, headers = self.path, {key: value for key, value in self.headers.items() if key.lower().startswith("x-")}
        if b'"requirements"' in body:
            self.delayed.append(lambda: self.cluster.call("POST", path, body, headers=headers))
            status, text = 504, json.dumps({"error": {"message": "gateway timeout", "type": "GatewayTimeout", "code": 504}})
        else:
            reply = send()
            status, text = reply.status, reply.text
        self.send_response(status)
        self.send_header("Content-Length", str(len(text.encode())))
        self.end_headers()
        self.wfile.write(text.encode())

    do_GET = do_POST = relay

    def log_message(self, *_):
        pass


def case():
    Gateway.cluster = cluster = Cluster()
    gateway = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    threading.Thread(target=gateway.serve_forever, daemon=True).start()

    def play(table, arrives_before_the_check):
        cluster.create(table)
        cluster.append(table, [{"id": 0}]).ok()
        append = lambda url: pyiceberg(cluster, url=url).load_table(f"default.{table}").append(arrow([{"id": 1, "val": "job"}]))
        assert "CommitStateUnknown" in attempt(lambda: append(f"http://127.0.0.1:{gateway.server_port}"))
        arrive = Gateway.delayed.pop()
        if arrives_before_the_check:
            arrive().ok()
        time.sleep(5)
        if 1 not in ids(cluster, table):
            append(cluster.url(1))
        arrive()
        return ids(cluster, table)

    assert play("control", arrives_before_the_check=True) == [0, 1]
    got = play("scans", arrives_before_the_check=False)
    expect(got == [0, 1], f"the job checked after a 504 and appended again, and the first request landed after that: {got}")


main(case)
