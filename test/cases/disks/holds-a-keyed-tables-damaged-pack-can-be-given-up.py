"""docs/reference/restore.md: a delete of its version gives a lost pack up. In a keyed table whose pack stays damaged, that takes accept_loss=true, and the table then works again."""
from _core_damage import ForeignStore
from _durability_parts import keys, start, stop
from _keyed_common import create_keyed
from harness import Cluster, expect, in_time, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="2s")
    store = ForeignStore(c)
    create_keyed(c, "t")
    c.append("t", [{"id": 1, "at": 1}]).ok()
    sound = set(keys(c, "packs/"))
    version = c.append("t", [{"id": 2, "at": 1}]).ok().json()["version"]
    damaged = set(keys(c, "packs/")) - sound
    stop(c)  # which empties its caches
    store.alter = lambda path, body: bytes(byte ^ 1 for byte in body) if any(path.endswith(key) for key in damaged) else body
    start(c)
    in_time(c.call("GET", "/v1/tables/t/rows").status != 200, "a checkpoint came before the damage")
    path = f"/v1/tables/t/rows?where=_turntable_version.eq.{version}&remove_keys=true"
    refused = c.call("DELETE", path)
    expect(refused.status == 503 and "accept_loss" in refused.text, f"the delete got {refused}")
    c.call("DELETE", path + "&accept_loss=true").ok()
    expect(wait_until(lambda: c.call("GET", "/v1/tables/t/rows").status == 200, 90), "the table does not work after its next checkpoint")
    expect(c.rows("t") == [{"id": 1, "at": 1}], f"the table has {c.rows('t')}")


main(case)
