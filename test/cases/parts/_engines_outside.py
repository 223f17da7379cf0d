"""A mock of an outside Iceberg catalog, which keeps only pointers."""
import http.server
import json
import re
import threading


class Outside(http.server.ThreadingHTTPServer):
    """`on_load[NAME]` is called once, with the client's port, before the answer to a load of that name is sent."""

    def __init__(self):
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url, self.entries, self.on_load = f"http://127.0.0.1:{self.server_port}", {}, {}
        threading.Thread(target=self.serve_forever, daemon=True).start()


class _Handler(http.server.BaseHTTPRequestHandler):
    def answer(self):
        entries, body = self.server.entries, json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        name, status, reply = re.search(r"/tables/(\w+)|$", self.path)[1], 200, {}
        if self.path.endswith("/register"):
            entries[body["name"]] = body["metadata-location"]
        elif name and name not in entries:
            status = 404
        elif name and self.command == "DELETE":
            del entries[name]
        elif name:
            reply = {"metadata-location": entries[name]}
            self.server.on_load.pop(name, lambda _: None)(self.client_address[1])
        text = json.dumps(reply).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_GET = do_POST = do_DELETE = answer

    def log_message(self, *_):
        pass
