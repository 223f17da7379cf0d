"""docs/concepts.md: a token "that is limited to `scans` has its right on whichever table is called `scans`".
The table is renamed, and takes a row under its new name. Nothing that the token has opened before may show that row:
a follower, a consumer, a request that names the old generation, or an engine's store keys. The control is a row from before."""
import http.client
import json
import threading
import urllib.parse

from _durability_parts import await_checkpoint, s3
from _hostile_parts import Engine
from _kafka_wire import Wire
from harness import Cluster, expect, main, wait_until


def follow(c, token, lines):
    link = http.client.HTTPConnection(urllib.parse.urlsplit(c.url()).netloc, timeout=60)
    link.request("GET", "/v1/tables/scans/rows?follow=true", headers={"Authorization": f"Bearer {token}"})
    try:
        for line in link.getresponse():
            lines += [line.decode()]
    except (OSError, http.client.HTTPException):
        pass


def case():
    c = Cluster("--nodes 2", epoch_length="200ms")
    c.create("scans")
    c.append("scans", [{"id": 1, "val": "before"}]).ok()
    c.call("PATCH", "/v1/tables/scans", {"publish": {"every": "1s", "keep": "1h"}}).ok()
    admin, token = c.token, c.new_token("analyst", "write", tables=["scans"])
    generation = {"Turntable-Generation": c.call("GET", "/v1/tables/scans").ok().headers["Turntable-Generation"]}
    followed = []
    follower = threading.Thread(target=follow, args=(c, token, followed), daemon=True)
    follower.start()
    c.token = token
    consumer, engine = Wire(c), Engine(c, token, "scans")
    c.token = admin
    uuid, folder = engine.loaded["metadata"]["table-uuid"], "s3://turntable/tables/1/iceberg/metadata"

    def consumed():
        return str(consumer.fetch("scans", dict.fromkeys(range(16), 0)))

    def published_rows(read):
        """The numbers of the metadata files count up, so anyone could guess the hint."""
        status, hint = as_node(f"{folder}/version-hint.text")
        status, metadata = read(f"{folder}/v{hint.decode()}.metadata.json") if status == 200 else (status, b"")
        return int(json.loads(metadata)["snapshots"][-1]["summary"]["total-records"]) if status == 200 else 0

    def as_node(url):
        return s3(c, "GET", url.removeprefix("s3:/"))[:2]

    assert wait_until(lambda: "before" in str(followed) and "before" in consumed() and published_rows(as_node) == 1, 60)
    c.call("PATCH", "/v1/tables/scans", {"name": "private"}, node=1).ok()
    c.append("private", [{"id": 2, "val": "afterwards"}], node=1).ok()
    seen = {"a consumer": consumed(), "a read of the old generation": c.call("GET", "/v1/tables/scans/rows", token=token, headers=generation).text}
    await_checkpoint(c, "private")
    follower.join(60)
    seen |= {"a follower": str(followed), "a consumer, later": consumed()}
    leaks = [way for way, text in seen.items() if "afterwards" in text]
    if c.call("GET", f"{engine.path}/credentials?uuid={uuid}", token=token).status == 200:
        leaks.append("new store keys")
    if engine.s3("GET", "s3://turntable", query="list-type=2&prefix=tables%2F1%2Fdata%2F")[0] == 200:
        leaks.append("a listing of its files")
    assert wait_until(lambda: published_rows(as_node) == 2, 60)
    if published_rows(lambda url: engine.s3("GET", url)):
        leaks.append("its published snapshots")
    expect(not leaks, f"a token for scans gets a row that was written to private, through {leaks}")


main(case)
