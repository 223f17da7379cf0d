# needs: python
"""docs/reading.md: a read never ends early as if whole, and a follower misses no row. docs/writing.md: a write ends in a Receipt, in OutcomeUnknown,
or in an error that means that it added nothing. One connection ends within the headers of a 200, just before the one that says where the body ends.
Python's HTTP library takes that for a whole answer with an empty body, and the client does not check. So follow passes over all the rows that the
table had, rejects returns none, and append raises a ValueError for a write that has landed.

The control ends the connection just after the headers, and the client then asks again."""
import contextlib
import socket
import threading
import urllib.parse

import turntable
from harness import Cluster, expect, main


def cutting_proxy(url, request, before):
    """Ends one connection, in the answer to the first request that begins so, before the first of some texts. Returns its URL."""
    target, server, done = urllib.parse.urlsplit(url), socket.create_server(("127.0.0.1", 0)), []

    def forward(client, node, cut):
        with contextlib.suppress(OSError):
            while data := client.recv(65536):
                if data.startswith(request) and not done:
                    done.append(True)
                    cut.set()
                node.sendall(data)

    def back(client, node, cut):
        while (data := node.recv(65536)) and not cut.is_set():
            client.sendall(data)
        client.sendall(data[:min((data.find(text) for text in before if text in data), default=0)])
        client.shutdown(socket.SHUT_RDWR)

    def accept():
        while True:
            ends = server.accept()[0], socket.create_connection((target.hostname, target.port)), threading.Event()
            for pump in forward, back:
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{server.getsockname()[1]}"


def wrongs(c, table, before):
    db = lambda request: turntable.Client(cutting_proxy(c.url(), request, before), c.token)
    c.create(table)
    c.call("POST", f"/v1/tables/{table}/rows?bad_rows=divert", [{"id": i} for i in range(1000)] + [{"id": "bad"}]).ok()
    found = []
    try:
        db(b"POST ").append(table, [{"id": 1000}])
    except turntable.OutcomeUnknown:
        pass
    except Exception as error:  # noqa: BLE001 - any failure is an outcome
        found.append(f"append raised {error!r}, and its row has landed: {c.rows(table)[-1]}")
    if not db(b"GET ").rejects(table):
        found.append("rejects returned none of 1")
    threading.Timer(2, c.append, [table, [{"id": 1001}]]).start()
    if (first := next(db(b"GET ").follow(table))["id"]) != 0:
        found.append(f"follow passed over {first} rows")
    return found


def case():
    c = Cluster("--nodes 1")
    assert not wrongs(c, "control", [b"{"])
    found = wrongs(c, "scans", [b"Content-Length", b"Transfer-Encoding"])
    expect(not found, "; ".join(found))


main(case)
