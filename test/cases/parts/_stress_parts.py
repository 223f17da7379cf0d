"""What the cases about overload share: a store that serves reads at a fixed rate, and the time until writes are taken again."""
import asyncio
import concurrent.futures
import itertools
import multiprocessing
import pathlib
import re
import resource
import socket
import time
import types
import urllib.parse

from _durability_parts import start, stop
from harness import wait_until


def meter_reads(c, rate):
    """Restarts the nodes behind a proxy that passes at most so many GETs and HEADs a second, in the order of arrival. It changes and refuses nothing.

    So the store is equally quick on any machine. A request whose sender has hung up is dropped, and costs nothing.
    The proxy is several processes, since the nodes may open more connections than one can have.
    What is returned has the rate, which may be changed, and a count of the proxy's own errors."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    fork, url, port = multiprocessing.get_context("fork"), c.parts["store"]["url"], 0
    rate, due, errors = fork.RawValue("d", rate), fork.Value("d"), fork.Value("i")
    for _ in range(8):
        with socket.create_server(("127.0.0.1", port), backlog=4096, reuse_port=True) as listener:
            port = listener.getsockname()[1]
            fork.Process(target=lambda: asyncio.run(meter(listener, urllib.parse.urlsplit(url), rate, due, errors)), daemon=True).start()
    stop(c)
    for name in c.nodes:
        c.parts[name]["argv"] = [word.replace(url, f"http://127.0.0.1:{port}") for word in c.parts[name]["argv"]]
    start(c)
    return types.SimpleNamespace(rate=rate, errors=errors)


async def meter(listener, store, rate, due, errors):
    loop, reads = asyncio.get_running_loop(), asyncio.Queue()
    loop.set_exception_handler(lambda *_: setattr(errors, "value", errors.value + 1))

    class FromStore(asyncio.Protocol):
        def __init__(self, node):
            self.data_received, self.connection_lost = node.write, lambda _: node.close()

    class FromNode(asyncio.Protocol):
        onward = None

        def connection_made(self, link):
            link.pause_reading()
            self.connecting = loop.create_task(self.connect(link))

        async def connect(self, link):
            try:
                self.onward, _ = await loop.create_connection(lambda: FromStore(link), store.hostname, store.port)
                link.resume_reading()
            except OSError:
                link.abort()

        def data_received(self, data):
            if data.startswith((b"GET /", b"HEAD /")):
                reads.put_nowait((self.onward, data))
            else:
                self.onward.write(data)

        def connection_lost(self, _):
            if self.onward:
                self.onward.close()

    async with await loop.create_server(FromNode, sock=listener, backlog=4096):
        while True:
            onward, request = await reads.get()
            if not onward.is_closing():
                with due.get_lock():
                    due.value = at = max(due.value, loop.time() - 0.05) + 1 / rate.value
                if at > loop.time():
                    await asyncio.sleep(at - loop.time())
                onward.write(request)


def await_store(c):
    url = urllib.parse.urlsplit(c.parts["store"]["url"])

    def answers():
        try:
            with socket.create_connection((url.hostname, url.port), 1) as link:
                link.sendall(b"GET / HTTP/1.0\r\n\r\n")
                return link.recv(4) == b"HTTP"
        except OSError:
            return False

    assert wait_until(answers, 60), "the store does not answer"


def total(c, series):
    """A metric's sum over all nodes. `series` is how its lines begin."""
    pages = (c.call("GET", "/metrics", node=node).ok().text for node in c.nodes)
    return int(sum(float(value) for page in pages for value in re.findall(rf"(?m)^{re.escape(series)}\S* (\S+)", page)))


def first_writes(c, table, limit):
    """For each node, the seconds until it acknowledges a new write, or None. Each gets one write at a time."""
    began = time.monotonic()

    def first(node):
        for attempt in itertools.takewhile(lambda _: time.monotonic() < began + limit, itertools.count()):
            if c.append(table, [{"id": -1}], key=f"{began}-{node}-{attempt}", node=node, timeout=10).status == 200:
                return round(time.monotonic() - began, 1)
            time.sleep(0.25)

    with concurrent.futures.ThreadPoolExecutor(len(c.nodes)) as pool:
        return list(pool.map(first, c.nodes))


def watch_cpu():
    """Returns a function that says how much of the machine's CPU has been idle since, and how much its host has taken away."""
    def ticks():
        return [int(n) for n in pathlib.Path("/proc/stat").read_text().split()[1:9]]

    before = ticks()

    def since():
        spent = [b - a for a, b in zip(before, ticks())]
        return f"CPU: {100 * spent[3] // max(sum(spent), 1)}% idle, {100 * spent[7] // max(sum(spent), 1)}% stolen"

    return since
