# takes: 40
# seconds: 700
"""A lookup is never stale, and no cache changes an answer (docs/reading.md). A read returns every acknowledged write (docs/guarantees.md).

A client takes the answer of a large lookup slowly. Meanwhile a column is added, rows with values in it are acknowledged, and
the tail is checkpointed and its packs collected. The slow lookup carries on in the data file, and puts that file's last row group
into the node's row cache with the columns that it began with. Later lookups on that node then show null in the added column,
and lookups by that column find nothing. No part fails.

EPOCH sets the length of an epoch in seconds; the default of the product, 30, takes about eight minutes. CONTROL=1 takes the answer at once."""
import base64
import os
import socket
import time
import urllib.parse

from harness import Cluster, expect, main

EPOCH = float(os.environ.get("EPOCH", "2"))


def fill(cluster, table):
    cluster.create(table, id="long", depot="string", pad="string")
    for bundle in range(4):
        lines = []
        for write in range(bundle * 60, bundle * 60 + 60):
            lines.append({"_turntable_write": {"table": table}})
            lines += [{"id": write * 100 + i, "depot": "leeds", "pad": base64.b64encode(os.urandom(600)).decode()} for i in range(100)]
        assert all(line["status"] == 200 for line in cluster.call("POST", "/v1/writes", lines).ok().lines())


def begin_lookup(cluster, table):
    url = urllib.parse.urlsplit(cluster.url(0))
    link = socket.socket()
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    link.connect((url.hostname, url.port))
    link.sendall(f"GET /v1/tables/{table}/rows?where=depot.eq.leeds HTTP/1.1\r\nHost: node\r\n"
                 f"Authorization: Bearer {cluster.token}\r\nConnection: close\r\n\r\n".encode())
    assert link.recv(12) == b"HTTP/1.1 200"
    return link


def drain(link):
    last = b""
    while piece := link.recv(1 << 20):
        last = (last + piece)[-5:]
    assert last == b"0\r\n\r\n", "the slow lookup was broken off"


def play(cluster, table, slow):
    fill(cluster, table)
    link = begin_lookup(cluster, table)
    if not slow:
        drain(link)
    cluster.call("POST", f"/v1/tables/{table}/columns", {"name": "van", "type": "string"}).ok()
    cluster.append(table, [{"id": 99000, "depot": "york", "van": "V7"}]).ok()
    assert all(v["kind"] != "checkpoint" for v in cluster.versions(table)), "a checkpoint came too soon"

    until = time.monotonic() + 16 * EPOCH  # The packs have gone by then.
    while time.monotonic() < until:
        time.sleep(0.5)
        if slow:
            link.recv(5000)
    assert any(v["kind"] == "checkpoint" for v in cluster.versions(table)), "no checkpoint came"

    wanted = [{"id": 99000, "van": "V7"}]
    for _ in range(2):
        assert cluster.rows(table, "?where=id.eq.99000&columns=id,van") == wanted
    if slow:
        drain(link)
    time.sleep(1)
    asked = ["?where=id.eq.99000&columns=id,van", "?where=van.eq.V7&columns=id,van", "?where=id.ge.99000&columns=id,van"]
    answers = {(node, query): cluster.rows(table, query, node=node) for _ in range(5) for node in cluster.nodes for query in asked}
    return {asked: rows for asked, rows in answers.items() if rows != wanted}


def case():
    cluster = Cluster("--nodes 3", epoch_length=f"{EPOCH}s")
    wrong = play(cluster, "scans", slow=not os.environ.get("CONTROL"))
    expect(not wrong, f"the acknowledged row is {{id: 99000, van: V7}}, but lookups gave {wrong}")


main(case)
