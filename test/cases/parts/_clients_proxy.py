"""A TCP proxy in front of one node, which can keep requests back and deliver them late, as a link that heals does."""
import contextlib
import socket
import threading
import urllib.parse

CHANGES = b"POST ", b"PUT ", b"PATCH ", b"DELETE "


class DelayingProxy:
    """Keeps back the next `to_hold` requests that change something. Their clients hear nothing."""

    def __init__(self, url):
        self.target, self.to_hold, self.held = urllib.parse.urlsplit(url), 0, []
        self.server = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self.server.getsockname()[1]}"
        threading.Thread(target=self.accept, daemon=True).start()

    def connect(self):
        return socket.create_connection((self.target.hostname, self.target.port))

    def accept(self):
        while True:
            client, node = self.server.accept()[0], self.connect()
            for pump in self.forward, self.back:
                threading.Thread(target=pump, args=(client, node), daemon=True).start()

    def forward(self, client, node):
        kept = None
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                if kept is None and self.to_hold and data.startswith(CHANGES):
                    self.to_hold -= 1
                    self.held.append(kept := bytearray())
                node.sendall(data) if kept is None else kept.extend(data)

    def back(self, client, node):
        with contextlib.suppress(OSError):
            while data := node.recv(65536):
                client.sendall(data)

    def deliver(self):
        """Returns the statuses that the late requests get."""
        held, self.held, self.to_hold, statuses = self.held, [], 0, []
        for request in held:
            with self.connect() as node:
                node.sendall(request)
                statuses.append(int(node.recv(65536).split()[1]))
        return statuses
