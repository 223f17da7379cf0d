# takes: 110
"""Promise 4: a node that has lost the store "takes writes again within 15 s of the fault's end".
The store's proxy accepts 30 connections a second, and three nodes need about ten in all. It hangs for 70 s, and then works as before.
Each node must take a write again. The case allows 30 s. With CONTROL=1 it hangs for 30 s, so the first requests of the outage still linger."""
import asyncio
import contextlib
import os
import socket
import subprocess
import threading
import time
import urllib.parse

from _durability_parts import set_flag, start, stop
from _steady_load import Load
from harness import Cluster, expect, main

ACCEPTS, OUTAGE = 30, 30 if os.environ.get("CONTROL") else 70


class Proxy:
    def __init__(self, c):
        self.store = urllib.parse.urlsplit(c.parts["store"]["url"])
        self.listener = socket.create_server(("127.0.0.1", 0), backlog=4096)  # Linux's default limit
        self.listener.setblocking(False)
        self.port, self.hangs, self.accepted = self.listener.getsockname()[1], False, 0
        threading.Thread(target=asyncio.run, args=(self.serve(),), daemon=True).start()

    async def awake(self):
        while self.hangs:
            await asyncio.sleep(0.05)

    async def serve(self):
        tasks = []
        while True:
            link, _ = await asyncio.get_running_loop().sock_accept(self.listener)
            await self.awake()
            self.accepted += 1
            tasks.append(asyncio.create_task(self.carry(link)))
            await asyncio.sleep(1 / ACCEPTS)

    async def carry(self, link):
        node, store = await asyncio.open_connection(sock=link), await asyncio.open_connection(self.store.hostname, self.store.port)
        await asyncio.gather(self.copy(node[0], store[1]), self.copy(store[0], node[1]))

    async def copy(self, source, sink):
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 16):
                await self.awake()
                sink.write(data)
                await sink.drain()
        sink.close()

    def queue(self):
        return int(subprocess.check_output(["ss", "-Hltn", f"sport = :{self.port}"], text=True).split()[1])


def case():
    c = Cluster("--nodes 3")
    proxy = Proxy(c)
    stop(c)
    set_flag(c, "--store", f"http://127.0.0.1:{proxy.port}")
    start(c)
    load = Load(c, rate=5)
    time.sleep(5)
    load.stop(15)
    assert all(w.version for w in load.writes), "writes fail without any fault"
    proxy.hangs = True
    time.sleep(OUTAGE)
    proxy.hangs, began, before, refusing = False, time.monotonic(), proxy.accepted, c.nodes
    print(f"{before} connections were needed before the outage, and {proxy.queue()} wait at its end")
    while refusing and time.monotonic() - began < 30:
        time.sleep(1)
        refusing = [node for node in refusing if c.append("t0", [{"id": -1}], key=node, node=node, timeout=10).status != 200]
    expect(not refusing, f"30 s after the outage {refusing} still refuse writes. The proxy has accepted {proxy.accepted - before} connections since, and {proxy.queue()} wait")
    load.check()
    return f"all nodes took writes after {time.monotonic() - began:.1f} s"


main(case)
