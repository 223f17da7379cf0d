# takes: 40
"""docs/second-region.md: the copy has tables through their renames, drops and deletes, keyed tables, retention rules, tokens, namespaces, topics and consumers' offsets.

Each change is made twice, in two families of tables: before the mirror's first cut, and while it follows. Half of them have had a checkpoint by the end."""
import time

from _durability_parts import LONG, add_part, await_checkpoint, ids, start, stop, write
from _ingest_kafka import Connection, batch
from _operator_parts import commit, committed, create_keyed
from _regions import add_mirror, await_copy_of, cli, fail_over, lose_the_region
from harness import Cluster, expect, main, wait_until

NAMES = "renamed", "swapped", "other", "deleted", "keyed", "expiring", "altered", "empty", "reused", "viewed"


def change_everything(c: Cluster, family: str) -> dict[str, str]:
    """Returns two tokens, of which one is revoked."""
    def named(table: str) -> str:
        return f"{family}_{table}"

    for table in "old", "swapped", "other", "deleted", "altered", "empty", "reused", "dropped", "viewed":
        c.create(named(table))
    for n, table in enumerate(["old", "swapped", "other", "altered", "reused", "dropped"]):
        write(c, named(table), 10 * n, 10 * n + 1)
    for old, new in ("old", "renamed"), ("swapped", "aside"), ("other", "swapped"), ("aside", "other"):
        cli(c, "rename", named(old), named(new))
    for table in "reused", "dropped":
        c.call("DELETE", f"/v1/tables/{named(table)}").ok()
    c.create(named("reused"))
    write(c, named("reused"), 7)
    cli(c, "rename-column", named("altered"), "val", "remark")
    cli(c, "add-column", named("altered"), "grams:int")
    c.append(named("altered"), [{"id": 5, "remark": "new", "grams": 3}]).ok()

    c.append(named("deleted"), [{"id": n, "val": str(n * 7919 % 3)} for n in range(90_000)]).ok()
    c.call("DELETE", f"/v1/tables/{named('deleted')}/rows?where=val.ne.0").ok()  # too many ids for a record
    c.call("DELETE", f"/v1/tables/{named('deleted')}/rows?where=id.eq.3", headers={"Idempotency-Key": "gone"}).ok()
    c.append(named("deleted"), [{"id": 3, "val": "again"}]).ok()

    create_keyed(c, named("keyed"))
    c.append(named("keyed"), [{"id": n, "at": 1} for n in range(100)]).ok()
    c.append(named("keyed"), [{"id": n, "at": 5, "_turntable_deleted": n % 2 == 0} for n in range(50)]).ok()
    c.create(named("expiring"), id="long", at="timestamptz")
    c.append(named("expiring"), [{"id": 1, "at": "2999-01-01T00:00:00Z"}]).ok()
    cli(c, "retain", named("expiring"), "--column", "at", "--keep", "90d", "--yes")

    c.call("POST", "/iceberg/rw/v1/namespaces", {"namespace": [family], "properties": {"owner": "north"}}).ok()
    cli(c, "topic", "set", f"{family}-views", named("viewed"))
    link = Connection(c)
    assert link.deliver(f"{family}-views", batch([{"id": n} for n in range(5)])) == 0
    assert wait_until(lambda: commit(link, "billing", f"{family}-views", 3) == 0, 20)
    tokens = {kind: c.new_token(named(kind), "read") for kind in ("kept", "revoked")}
    c.call("DELETE", f"/v1/tokens/{named('revoked')}").ok()
    return tokens


def describe(c: Cluster, family: str, tokens: dict[str, str]) -> dict[str, object]:
    seen: dict[str, object] = {}
    for table in (f"{family}_{name}" for name in NAMES):
        described = c.call("GET", f"/v1/tables/{table}").ok().json()
        seen[table] = [described.get(field) for field in ("columns", "key", "newest_by", "retention")], c.rows(table)
    seen["tokens"] = {kind: c.call("GET", f"/v1/tables/{family}_empty/rows", token=token).status for kind, token in tokens.items()}
    seen["namespace"] = c.call("GET", f"/iceberg/v1/namespaces/{family}").ok().json()
    seen["topic"] = c.call("GET", f"/v1/topics/{family}-views").ok().json()
    link = Connection(c)
    assert wait_until(lambda: committed(link, "billing", f"{family}-views")[1] == 0, 30)
    seen["offset"] = committed(link, "billing", f"{family}-views")
    return seen


def check_repeats(c: Cluster, family: str) -> None:
    again = c.call("DELETE", f"/v1/tables/{family}_deleted/rows?where=id.eq.3", headers={"Idempotency-Key": "gone"})
    expect(again.status == 200 and ids(c, f"{family}_deleted", "?where=id.eq.3") == [3], f"the repeat of a delete gets {again.status}, or takes a later row: {again.text}")
    c.append(f"{family}_keyed", [{"id": 0, "at": 2}]).ok()
    expect(ids(c, f"{family}_keyed", "?where=id.eq.0") == [], "an older row brings a removed key back")
    cli(c, "undrop", f"{family}_dropped")
    expect(ids(c, f"{family}_dropped") == [50, 51], "a dropped table can't be brought back")


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="1s")
    copy = add_part(c, "copy", "store", 9100)
    families = {"early": change_everything(c, "early")}
    add_mirror(c, "mirror", copy, "--interval", "100ms")
    await_copy_of(c, time.time())
    await_checkpoint(c, "early_deleted")
    stop(c)
    start(c, LONG)
    families["late"] = change_everything(c, "late")
    before = {family: describe(c, family, tokens) for family, tokens in families.items()}
    names = c.call("GET", "/v1/tables").ok().text.count('"name"')
    await_copy_of(c, time.time())
    lose_the_region(c)

    fail_over(c, copy, "--keep-retention")
    expect(c.call("GET", "/v1/tables").ok().text.count('"name"') == names, "the list of tables has changed")
    for family, tokens in families.items():
        after = describe(c, family, tokens)
        differ = {what: f"{str(was)[:300]} is now {str(after[what])[:300]}" for what, was in before[family].items() if after[what] != was}
        expect(not differ, differ)
        check_repeats(c, family)


main(case)
