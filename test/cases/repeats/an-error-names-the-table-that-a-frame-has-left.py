# needs: python
"""Promise 1; docs/reference/clients.md: "If the outcome is unknown, the error's name includes the generation". A large frame is repeated after a rotation.
Its first piece goes on to the new table and lands, but the answer is lost. The error still names the old table, so after the next rotation that piece lands again."""
import pyarrow, turntable, http.server, http.client, threading, urllib.parse
from harness import Cluster, expect, main

ROWS = 20_000


class Relay(http.server.BaseHTTPRequestHandler):
    def relay(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if self.command == "POST" and self.server.loses == "requests":
            return
        link = http.client.HTTPConnection(self.server.target)
        link.request(self.command, self.path, body or None, dict(self.headers))
        reply = link.getresponse()
        answer = reply.read()
        if self.command == "POST" and self.server.loses == "answers" and reply.status == 200:
            return
        self.send_response_only(reply.status)
        [self.send_header(*header) for header in reply.getheaders()]
        self.end_headers(), self.wfile.write(answer)

    do_GET = do_POST = do_OPTIONS = relay


def case():
    c = Cluster("--nodes 1")
    c.create("t")
    proxy = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Relay)
    proxy.target = urllib.parse.urlsplit(c.url()).netloc
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    db, name = turntable.Client(f"http://127.0.0.1:{proxy.server_port}", c.token, retry_for=3), {}
    frame = pyarrow.table({"id": range(ROWS), "val": ["x" * 2000] * ROWS})
    for proxy.loses, old in ("requests", "t_1"), ("answers", "t_2"):
        try:
            db.append("t", frame, **name)
            assert False, "the write was answered"
        except turntable.OutcomeUnknown as error:
            name = error.name
        print(name, "the table's generation is", turntable.Client(c.url(), c.token).generation("t"))
        c.call("PATCH", "/v1/tables/t", {"name": old}).ok()
        c.create("t")
    proxy.loses = None
    try:
        said = db.append("t", frame, **name)
    except turntable.PartlyWritten as error:
        said = error
    counts = [len(c.rows(table, "?columns=id")) for table in ("t_1", "t_2", "t")]
    told = f"the three tables have {counts} rows of a frame of {ROWS}, and the last repeat said {said!r}"
    expect(sum(counts) <= ROWS, told)
    return told


main(case)
