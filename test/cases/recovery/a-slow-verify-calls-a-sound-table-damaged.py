# takes: 160
"""docs/recovery.md: `verify` "is safe beside writers. It names each version or object that is wrong, and then exits with 1."

A check takes longer than garbage collection's grace, which is 21 minutes by default, as that of a large table must. Here its link to the store is slow,
and the epochs are short. Meanwhile the nodes compact the table and delete the replaced objects. `verify` names those as damage.
The control is the same slow check without writers. A quick check passes before and after."""
import itertools
import socket
import threading
import time
import urllib.parse

from _durability_parts import SHORT, await_checkpoint, must, tool
from harness import Cluster, expect, main


def slow_link(c, bytes_per_second):
    """Returns a URL of the store whose answers share so much bandwidth. It changes and loses nothing."""
    listener, store, shared = socket.create_server(("127.0.0.1", 0)), urllib.parse.urlsplit(c.parts["store"]["url"]), threading.Lock()

    def pump(source, sink, slow):
        try:
            while data := source.recv(4096):
                if slow:
                    with shared:
                        time.sleep(len(data) / bytes_per_second)
                    time.sleep(0.001)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_WR)
        except OSError:
            pass

    def serve():
        while True:
            near, far = listener.accept()[0], socket.create_connection((store.hostname, store.port))
            for ends in (near, far, False), (far, near, True):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT, file_bytes=128 << 10)
    c.create("scans")
    numbers, writing = itertools.count(), threading.Event()

    def write(rows):
        c.append("scans", [{"id": n, "val": f"{hash(str(n)):x}"} for n in itertools.islice(numbers, rows)]).ok()

    def depot():
        while writing.wait():
            write(20)
            time.sleep(0.05)

    for _ in range(100):
        write(8000)
    await_checkpoint(c, "scans")
    time.sleep(5)
    size = int(must(tool(c, "verify")).stdout.split(" bytes")[0].split()[-1])
    slow = slow_link(c, size / 30)
    must(tool(c, "verify", store=slow))

    threading.Thread(target=depot, daemon=True).start()
    writing.set()
    time.sleep(5)
    checked = tool(c, "verify", store=slow)
    must(tool(c, "verify"))
    expect("DAMAGED" not in checked.said, f"a slow verify calls a sound table damaged: {checked.said[:400]}")


main(case)
