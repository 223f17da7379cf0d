"""A relay in front of the store that can deliver PUTs late, even after their node has died. It parses nothing, so that a loaded cluster does not swamp it."""
import contextlib
import socket
import socketserver
import threading
import time
import urllib.parse
from collections.abc import Callable

from _durability_parts import set_flag, start, stop
from harness import Cluster


def pump(source: socket.socket, sink: socket.socket, on_put: Callable[[], None]) -> None:
    sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 18):
            if data.startswith(b"PUT /"):
                on_put()
            sink.sendall(data)
    time.sleep(2)  # The store would drop a request whose sender has hung up.
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


class Relay(socketserver.ThreadingTCPServer):
    """Restarts the nodes behind itself. `on_put` may hold a PUT up."""
    request_queue_size, daemon_threads = 1024, True

    def __init__(self, cluster: Cluster) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.store = urllib.parse.urlsplit(cluster.parts["store"]["url"])
        self.on_put: Callable[[], None] = lambda: None
        threading.Thread(target=self.serve_forever, daemon=True).start()
        stop(cluster)
        set_flag(cluster, "--store", f"http://127.0.0.1:{self.server_address[1]}")
        start(cluster)

    def finish_request(self, request: socket.socket, _: object) -> None:  # type: ignore[override]
        with socket.create_connection((self.store.hostname, self.store.port or 80)) as onward:
            threading.Thread(target=pump, args=(onward, request, lambda: None), daemon=True).start()
            pump(request, onward, lambda: self.on_put())
