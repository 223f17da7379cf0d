"""Promise 1, and P101: what the command and the Go client confirm has been done.
The URL leads to a front proxy that answers 301, as one does that sends http:// on to https://. Go's net/http follows that with a GET,
and the client takes the answer to the GET for that to its change. Each command must do its work, or fail."""
import http.server, os, threading, urllib.parse
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")

    class Redirect(http.server.BaseHTTPRequestHandler):
        def answer(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(301)
            self.send_header("Location", cluster.url() + self.path)
            self.send_header("Content-Length", "0")
            self.end_headers()

        do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = do_OPTIONS = answer

        def log_message(self, *_):
            pass

    host = urllib.parse.urlsplit(cluster.url()).hostname
    front = http.server.ThreadingHTTPServer((host, 0), Redirect)
    threading.Thread(target=front.serve_forever, daemon=True).start()
    url = f"http://{host}:{front.server_port}"
    os.environ["TURNTABLE_TOKEN"] = cluster.token
    cluster.create("scans", id="long", at="timestamptz")
    cluster.append("scans", [{"id": 1}]).ok()
    cluster.call("PATCH", "/v1/tables/scans", {"retention": {"column": "at", "keep": "1d"}}).ok()
    untrue = []

    def check(words, is_done, stdin=""):
        done = cluster.cli(*words.split(), "--url", url, "--retry-for", "2s", stdin=stdin)
        print(words, done.returncode, repr(done.stdout), repr(done.stderr))
        if done.returncode == 0 and not is_done():
            untrue.append(words)

    ids = lambda: [row["id"] for row in cluster.rows("scans")]
    check("load --table scans", lambda: 2 in ids(), stdin='{"id": 2}\n')
    check("delete scans --where id=1 --yes", lambda: 1 not in ids())
    check("retain scans --off", lambda: not cluster.call("GET", "/v1/tables/scans").json().get("retention"))
    check("drop scans --yes", lambda: cluster.call("GET", "/v1/tables/scans").status == 404)
    expect(not untrue, f"these exited 0, and changed nothing: {untrue}")


main(case)
