"""What the cases about keyed tables, consumers' offsets and damaged pack stores share."""
import os
import random
import struct

from _durability_parts import get, keys, lose, must, put, restore_anyway, start, stop
from _ingest_kafka import _string
from harness import wait_until


def create_keyed(c, table):
    columns = [{"name": "id", "type": "long", "required": True}, {"name": "at", "type": "long", "required": True}]
    c.call("PUT", f"/v1/tables/{table}", {"columns": columns, "key": ["id"], "newest_by": "at"}).ok()


def remove_half(c, table):
    """Writes 1,000 keys to the cluster's first table, and removes 500. Returns the object that comes to hold their digests."""
    create_keyed(c, table)
    c.append(table, [{"id": n, "at": 1} for n in range(1000)]).ok()
    c.append(table, [{"id": n, "at": 5, "_turntable_deleted": True} for n in range(500)]).ok()
    assert wait_until(lambda: keys(c, "tables/1/removed/") and c.versions(table)[-1]["kind"] == "checkpoint", 60)
    (digests,) = keys(c, "tables/1/removed/")
    return digests


def commit(link, group, topic, offset, partition=0):
    """Commits as a consumer that picks its own partitions. Returns the error code."""
    body = _string(group) + struct.pack(">i", -1) + _string("") + struct.pack(">qi", -1, 1) + _string(topic) + struct.pack(">iiq", 1, partition, offset) + _string("")
    return struct.unpack(">h", link.ask(8, 2, body)[-2:])[0]


def committed(link, group, topic, partition=0):
    """Returns the offset and the error code."""
    answer = link.ask(9, 1, _string(group) + struct.pack(">i", 1) + _string(topic) + struct.pack(">ii", 1, partition))
    return struct.unpack_from(">q", answer, 14 + len(topic))[0], struct.unpack(">h", answer[-2:])[0]


KEYS = 200_000


def replace_a_third(c, table):
    """Gives the cluster's first table KEYS rows with v=1, and replaces a scattered third with v=2. Returns those keys, once the replaced rows' ids have an object."""
    columns = [{"name": "id", "type": "long", "required": True}, {"name": "v", "type": "long"}]
    c.call("PUT", f"/v1/tables/{table}", {"columns": columns, "key": ["id"]}).ok()
    c.append(table, [{"id": n, "v": 1} for n in range(KEYS)]).ok()
    replaced = random.Random(1).sample(range(KEYS), KEYS // 3)
    c.append(table, [{"id": n, "v": 2} for n in replaced]).ok()
    assert wait_until(lambda: keys(c, "tables/1/removed/") and c.versions(table)[-1]["kind"] == "checkpoint", 60)
    return replaced


def lose_lists_and_restore(c):
    """Returns what the restore has said. With CONTROL=1 nothing is lost."""
    assert wait_until(lambda: not any("~1-" in key for key in keys(c, "packs/")), 60)
    stop(c)
    for key in [] if os.environ.get("CONTROL") else keys(c, "tables/1/removed/"):
        lose(c, key)
    said = must(restore_anyway(c, "--overwrite")).said
    start(c)
    return said


MARK, WRONG = "Harrowgate", b"Harrowgatd"


def damage_first(c, stores):
    """Changes MARK in each pack of the first store that another has too. With CONTROL=1 it does nothing."""
    first, *others = (set(keys(c, "packs/", name)) for name in stores)
    for key in [] if os.environ.get("CONTROL") else first & set.union(*others):
        put(c, key, get(c, key, stores[0]).replace(MARK.encode(), WRONG), stores[0])
    assert not spoilt(c, stores)


def spoilt(c, stores):
    """The packs of which every copy has that damage."""
    copies = [(key, WRONG in get(c, key, name)) for name in stores for key in keys(c, "packs/", name)]
    return {key for key, wrong in copies if wrong} - {key for key, wrong in copies if not wrong}
