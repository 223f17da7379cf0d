# needs: python
"""B5: clients never see a conflict. A job waits for `staging` to appear, by trying to rename it ten times a second. Each 404 overtakes the creation
of a client whose round trip is 200 ms, so the table never appears. The control has no such job."""
import contextlib, socket, threading, time, urllib.parse

import turntable
from harness import Cluster, expect, main


def far_from(url, delay):
    to, server = urllib.parse.urlsplit(url), socket.create_server(("127.0.0.1", 0))

    def pump(a, b):
        with contextlib.suppress(OSError):
            while data := a.recv(1 << 16):
                time.sleep(delay)
                b.sendall(data)

    def accept():
        while True:
            a, b = server.accept()[0], socket.create_connection((to.hostname, to.port))
            for pair in (a, b), (b, a):
                threading.Thread(target=pump, args=pair, daemon=True).start()
    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}"


def case():
    c = Cluster("--nodes 1")
    near, far = turntable.Client(c.url(), c.token), turntable.Client(far_from(c.url(), 0.1), c.token)
    far.create_table("control", {"id": "long"})

    def promote():
        while True:
            with contextlib.suppress(turntable.Refused):
                return near.rename_table("staging", "live")
            time.sleep(0.1)
    threading.Thread(target=promote, daemon=True).start()
    began = time.monotonic()
    try:
        far.create_table("staging", {"id": "long"})
    except (turntable.Refused, turntable.Unavailable) as error:
        expect(False, f"after {time.monotonic() - began:.0f} s the creation failed with {error!r}")


main(case)
