"""docs/recovery.md: if the store has lost objects, `restore` "names each loss". docs/reference/kafka.md: topics "come back with a restore, even without a backup".

A topic is moved to another table, and a token is made afterwards. The catalog is lost, and so are the settings log's parts with that move. `restore --accept-loss`
speaks only of tokens and namespaces. The topic leads to its former table again, so acknowledged records go there. CONTROL=1 loses no part."""
import os

from _durability_parts import (
    ids,
    keys,
    lose,
    lose_catalog,
    must,
    restore_anyway,
    start,
    stop,
)
from _ingest_kafka import Connection, batch
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    c.create("old"), c.create("new")
    assert wait_until(lambda: keys(c, "settings/"), 20)
    c.call("PUT", "/v1/topics/scans.v1", {"table": "old"}).ok()
    before = set(keys(c, "settings/"))
    c.call("PUT", "/v1/topics/scans.v1", {"table": "new"}).ok()
    move = set(keys(c, "settings/")) - before
    c.new_token("analysts", "read")
    stop(c)
    for key in [] if os.environ.get("CONTROL") else move:
        lose(c, key)
    lose_catalog(c)
    said = must(restore_anyway(c)).said
    start(c)
    assert Connection(c).deliver("scans.v1", batch([{"id": 1}])) == 0
    expect(ids(c, "new") == [1] or "topic" in said, f"the record is in the topic's former table, {ids(c, 'old')}, and the restore said only: {said}")


main(case)
