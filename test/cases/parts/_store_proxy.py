"""A proxy that can make a store slow."""
import contextlib
import http.client
import http.server
import socket
import threading
import urllib.parse

from _durability_parts import start, stop


class Proxy(http.server.ThreadingHTTPServer):
    """Restarts the nodes behind a proxy that changes nothing in what they and the store send.

    `on_connection` may hold up a new connection. `on_request` may hold up a request, or lose it by raising ConnectionError."""
    request_queue_size = 1024

    def __init__(self, c, part="store"):
        super().__init__(("127.0.0.1", 0), Forwarder)
        self.store, self.links = urllib.parse.urlsplit(c.parts[part]["url"]).netloc, set()
        self.on_connection, self.on_request, self.on_answer = lambda: None, lambda request: None, lambda request, status: None
        threading.Thread(target=self.serve_forever, daemon=True).start()
        self.url = f"http://127.0.0.1:{self.server_port}"
        stop(c)
        for name in c.nodes:
            c.parts[name]["argv"] = [word.replace(c.parts[part]["url"], self.url) for word in c.parts[name]["argv"]]
        start(c)

    def end_connections(self):
        for link in list(self.links):
            with contextlib.suppress(OSError):
                link.shutdown(socket.SHUT_RDWR)

    def handle_error(self, *_):
        pass


class Forwarder(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def handle(self):
        self.onward = http.client.HTTPConnection(self.server.store, timeout=20)
        self.server.links.add(self.connection)
        try:
            self.server.on_connection()
            super().handle()
        finally:
            self.server.links.discard(self.connection)
            self.onward.close()

    def forward(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        self.server.on_request(self)
        self.onward.request(self.command, self.path, self.body or None, dict(self.headers))
        reply = self.onward.getresponse()
        answer = reply.read()
        self.server.on_answer(self, reply.status)
        self.send_response_only(reply.status)
        for name, value in reply.getheaders():
            self.send_header(*(("Content-Length", len(answer)) if name.lower() == "transfer-encoding" else (name, value)))
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward
