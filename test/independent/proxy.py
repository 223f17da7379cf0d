"""A proxy in front of the store that can misbehave, and a relay that makes a link slow."""

import asyncio
import contextlib
import http.client
import http.server
import random
import subprocess
import sys
import threading
import time

SHARE_HARMED = 0.2
HARMS = ("500", "503", "slow", "late", "lost answer", "cut answer", "damaged answer", "damaged upload")


def damaged(content):
    if not content:
        return content
    place = random.randrange(len(content))
    return content[:place] + bytes([content[place] ^ 4]) + content[place + 1:]


class StoreProxy:
    """It has a process of its own. Beside the clients' threads it would accept connections too slowly, and be a fault that never ends."""

    def __init__(self, store_url):
        self._process = subprocess.Popen([sys.executable, "-B", __file__, store_url], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.url = self._process.stdout.readline().strip()

    def _set_harm(self, harm):
        print(harm or "", file=self._process.stdin, flush=True)
        self._process.stdout.readline()

    harm = property(fset=_set_harm)


class Server(http.server.ThreadingHTTPServer):
    """It keeps the Host header, so signatures stay valid."""

    request_queue_size = 512

    def __init__(self, store_url):
        super().__init__(("127.0.0.1", 0), Relay)
        self.store = store_url.removeprefix("http://")
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.harm = None
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, request, client_address):
        """Nodes hang up on requests that they no longer need."""


class Relay(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def relay(self):
        harm = self.server.harm if random.random() < SHARE_HARMED else None
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if harm in ("500", "503"):
            self.send_error(int(harm))
            return
        time.sleep({"slow": 1, "late": 8}.get(harm, 0))
        store = http.client.HTTPConnection(self.server.store, timeout=30)
        store.request(self.command, self.path, damaged(body) if harm == "damaged upload" else body, dict(self.headers))
        response = store.getresponse()
        content = response.read()
        store.close()
        self.close_connection = harm in ("lost answer", "cut answer")
        if harm == "lost answer":
            return
        self.send_response_only(response.status)
        for name, value in response.getheaders():
            if name != "Transfer-Encoding":
                self.send_header(name, value)
        if response.getheader("Content-Length") is None:
            self.send_header("Content-Length", len(content))
        self.end_headers()
        self.wfile.write({"cut answer": content[:len(content) // 2], "damaged answer": damaged(content)}.get(harm, content))

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = relay

    def log_message(self, *arguments):
        pass


class SlowLinks:
    """Relays connections, and holds back what the dialler sends by the seconds that `late` has for the relay's name."""

    def __init__(self):
        self.late, self._loop = {}, asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def add(self, name, listen, to):
        async def copy(reader, writer, late):
            due = 0
            with contextlib.suppress(OSError):
                while data := await reader.read(1 << 16):
                    due = max(due + 1e-6, self._loop.time() + late())  # Bytes stay in order when the delay falls.
                    self._loop.call_at(due, lambda data=data: writer.is_closing() or writer.write(data))
            self._loop.call_at(due + 1e-6, writer.close)

        async def relay(reader, writer):
            with contextlib.closing(writer), contextlib.suppress(OSError):
                answers, requests = await asyncio.open_connection(*to.split(":"))
                await asyncio.gather(copy(reader, requests, lambda: self.late.get(name, 0)), copy(answers, writer, lambda: 0))

        asyncio.run_coroutine_threadsafe(asyncio.start_server(relay, *listen.split(":")), self._loop).result()


if __name__ == "__main__":
    server = Server(sys.argv[1])
    print(server.url, flush=True)
    for line in sys.stdin:  # which ends with the scenario
        server.harm = line.strip() or None
        print(flush=True)
