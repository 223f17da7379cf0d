"""Stands between an engine and a node, so that a test can act at the moment of a commit."""

import http.client
import http.server
import re
import threading
import urllib.parse


class Proxy(http.server.ThreadingHTTPServer):
    """Calls before, once, when the next commit has arrived and not yet been passed on, and on_load before each load of a table."""

    def __init__(self, target, before=None):
        super().__init__(("127.0.0.1", 0), Handler)
        self.target, self.before, self.loses_reply = target, before, False
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.commits, self.statuses, self.holding = [], [], threading.Lock()
        self.action = b"add-snapshot"  # by which a commit is known
        self.on_load, self.loads = None, 0
        self.rewrite = lambda path, answer: answer
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()


class Handler(http.server.BaseHTTPRequestHandler):
    LOST = 504, b'{"error": {"message": "the reply was lost", "type": "CommitStateUnknownException", "code": 504}}'

    def relay(self):
        proxy, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        is_commit, target = proxy.action in body, proxy.target
        if is_commit:
            proxy.commits.append((self.path, body, {"Authorization": self.headers["Authorization"]}))
            with proxy.holding:  # DuckDB sends its commit again after 30 s, and that must wait too.
                before, proxy.before = proxy.before, None
                if before:
                    before()
        elif self.command == "GET" and re.search(r"/tables/[^/]+$", self.path):
            proxy.loads += 1
            if proxy.on_load:
                proxy.on_load()
        connection = http.client.HTTPConnection(urllib.parse.urlsplit(target).netloc)
        try:
            connection.request(self.command, self.path, body or None, {k: self.headers[k] for k in self.headers if k.lower() != "upgrade"})
            response = connection.getresponse()
            status, answer = response.status, proxy.rewrite(self.path, response.read())
        except (OSError, http.client.HTTPException):
            status, answer = self.LOST
        connection.close()
        if is_commit:
            proxy.statuses.append(status)
            if proxy.loses_reply:
                (status, answer), proxy.loses_reply = self.LOST, False
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_HEAD = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass
