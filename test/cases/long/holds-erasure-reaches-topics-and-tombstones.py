# needs: kafka
# takes: 100
"""By --erase-within, no object has the key, the value or a header of a record that has left a managed topic or a keyed table (T23, P6, Y11), nor has the catalog or a log.

Each record has random bytes, which no compression hides. They leave in every way that those tables have, beside engines' loads and crashes. SEED chooses the mix."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import base64
import json
import os
import random
import time
import urllib.parse

import harness
from _durability_parts import s3
from _errands import objects
from _record_ledger_wire import Wire, batch
from harness import Cluster, expect, wait_until

ERASE_WITHIN = 60
TOPICS = {"log": {}, "timed": {"retention.ms": "1000"}, "state": {"cleanup.policy": "compact"}, "window": {"cleanup.policy": "compact,delete"},
          "brief": {"cleanup.policy": "compact,delete", "retention.ms": "1000"}}


def case():
    pick, gone, kept = random.Random(int(os.environ.get("SEED", "1"))), {}, os.urandom(24)
    c = Cluster("--nodes 3", epoch_length="400ms", erase_within=f"{ERASE_WITHIN}s")
    wire, text = Wire(c, c.nodes[0], timeout=30), lambda data: base64.b64encode(data).decode()
    for topic, config in TOPICS.items():
        assert wire.create(topic, 2, config) == 0
    tables = {topic: c.call("GET", f"/v1/topics/{topic}").ok().json()["table"] for topic in TOPICS}
    c.call("PUT", "/v1/tables/dated", {"columns": [{"name": "k", "type": "binary", "required": True}, {"name": "ts", "type": "long", "required": True}, {"name": "v", "type": "binary"}],
                                      "key": ["k"], "newest_by": "ts"}).ok()
    c.call("PUT", "/v1/topics/dated", {"table": "dated", "keys": "binary"}).ok()
    for table in [*tables.values(), "dated"]:
        c.call("PATCH", f"/v1/tables/{table}", {"publish": {"every": "1s", "keep": "1h"}})
    c.call("PATCH", f"/v1/tables/{tables['log']}", {"sort_by": ["_turntable_value"]})
    producer, sequences = wire.new_id(), {}

    def secret(how):
        gone[value := os.urandom(24)] = how
        return value

    def send(topic, key, value, how=None, partition=0):
        record = {"time": int(time.time() * 1000), "key": key.decode("latin1"), "value": value and value.decode("latin1"), "headers": [["h", secret(f"a header, {how}").decode("latin1")]] if how else []}
        sequence = sequences[topic, partition] = sequences.get((topic, partition), -1) + 1
        while wire.offer(topic, partition, batch([record], producer, sequence)) or (answer := wire.verdict())[0]:
            assert answer[0] != 87, answer
            time.sleep(0.1)
        if pick.random() < 0.5:
            c.call("GET", "/iceberg/v1/namespaces/{}/tables/{}".format(*tables.get(topic, f"default.{topic}").split(".")))  # which copies the rows
        return answer[1]

    def whole(topic, how):
        return send(topic, key := secret(f"a key, {how}"), secret(f"a value, {how}"), how), key

    def delete(table, column, key):
        assert wait_until(lambda: c.call("DELETE", f"/v1/tables/{table}/rows?where={column}.eq.{urllib.parse.quote(text(key), safe='')}").status == 200, 30)

    for topic in "log", "state", "window":
        send(topic, b"stays", kept, partition=1)
    for n in range(12):
        for topic in "log", "window":
            offset, _ = whole(topic, f"DeleteRecords in {topic}")
            assert wait_until(lambda: not wire.purge(topic, {0: offset + 1})[0][1], 30)
            delete(tables[topic], "_turntable_key", whole(topic, f"a delete in {topic}")[1])
        whole("timed", "retention"), whole("brief", "retention beside compaction")
        send("state", whole("state", "a tombstone")[1], None, "of a tombstone")
        send("state", b"again", secret("a replaced value"), "of a replaced record"), send("state", b"again", b"newer")
        for how in "a tombstone", "a delete", "a late row":
            key = secret(f"a key in a table, {how}")
            send("dated", key, json.dumps({"k": text(key), "ts": 5, "v": text(secret(f"a value in a table, {how}"))}).encode(), f"in a table, {how}")
            delete("dated", "k", key) if how == "a delete" else send("dated", key, None, "of a table's tombstone")
            if how == "a late row":
                send("dated", key, json.dumps({"k": text(key), "ts": 1}).encode(), "of a late row")
        if n % 4 == 1:
            assert wait_until(lambda: wire.create(f"doomed{n}", 1, pick.choice([{}, TOPICS["state"]])) in (0, 36), 30)
            whole(f"doomed{n}", "DeleteTopics")
            assert wait_until(lambda: wire.drop(f"doomed{n}") in (0, 3), 30)
        if n % 4 == 2:
            c.kill(victim := pick.choice(c.nodes[1:]))
            c.start(victim)
        time.sleep(pick.choice([0, 0, 1.5]))
    time.sleep(ERASE_WITHIN + 5)

    within = lambda body: [how for value, how in gone.items() if value in body or text(value).encode() in body or value.hex().encode() in body]
    bodies = {key: s3(c, "GET", f"/turntable/{urllib.parse.quote(key)}", part=part)[1] for part, key in list(objects(c))}
    assert any(kept in body for body in bodies.values()), "the search does not find a value that is there"
    bodies |= {"the catalog": (c.directory / "catalog-1/member/snap/db").read_bytes()} | {f"the log of {part}": c.log(part).encode() for part in c.parts}
    found = {(how, key) for key, body in bodies.items() for how in within(body)}
    expect(not found, f"of {len(gone)} values, these have outlived their erasure: {sorted(found)[:12]}")
    return f"none of {len(gone)} values is in any of {len(bodies)} objects"


harness.main(case)
