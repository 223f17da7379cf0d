# needs: kafka
"""docs/mend.py takes back a mistake in the same table, or stops before it changes anything. Random bad deploys and deletes are mended again and again,
and judged by a model that never saw them. A follower's and a consumer's copies must end the same. Then each reason to stop is met once."""
import json
import random

from _copies import Consumer, Follower, keyed, produce
from _user_common import run, shell
from harness import Cluster, expect, main, wait_until

KEYS, TOMBSTONE = 40, {"at": None, "_turntable_deleted": True}


def play(changes, ranked):
    """The rules of docs/tables.md for keeping a copy."""
    rows, removed_at = {}, {}
    for change in changes:
        key, at, removes = change["id"], change["at"], change.get("_turntable_deleted")
        if at is None or not ranked or at >= max(rows.get(key, (0,))[0], removed_at.get(key, 0)):
            rows.pop(key, None) if removes else rows.update({key: (at, change["n"])})
        if removes and at is not None:
            removed_at[key] = max(at, removed_at.get(key, 0))
    return rows


def mend(c, words):
    return shell(c, f"python3 mend.py {words}")


def head(c, table):
    return c.call("GET", f"/v1/tables/{table}").ok().json()["version"]


def delete(c, table, condition):
    """Returns the version before."""
    return json.loads(run(c, "delete", table, "--where", condition, "--yes", "--json"))["version"] - 1


def mend_at_random(c, table, ranked, york):
    keyed(c, table, "at:long:required", "n:long", flags="--provenance" + " --newest-by at" * ranked)
    choose, good = random.Random(table), []

    def some(removals):
        rows = [{"id": choose.randrange(KEYS), "at": choose.randrange(1, 30), "n": choose.randrange(3)} for _ in range(10)]
        return [row | {"_turntable_deleted": True} if choose.random() < removals else row for row in rows]

    def write():
        good.extend(rows := some(0.1))
        c.append(table, rows).ok()

    def shown():
        return {row["id"]: (row["at"], row["n"]) for row in c.rows(table)}

    write()
    follower = Follower(c, table)
    assert wait_until(follower.changes, 60)
    for _ in range(5):
        write()
        before, gone = head(c, table), choose.choice(sorted(shown()))
        delete(c, table, f"id={gone}")
        good.append({"id": gone} | TOMBSTONE)
        for _ in range(3):
            c.append(table, some(0 if ranked else 0.2), token=york).ok()
            write()
        expect(not mend(c, f"undo {table} {before} _turntable_writer=york"), "the undo has stopped")
        expect(shown() == play(good, ranked), f"after an undo, {table} differs in {shown().items() ^ play(good, ranked).items()}")

    lost = {key: row for key, row in shown().items() if key < KEYS / 2}
    before = delete(c, table, f"id<{KEYS // 2}")
    write()
    written, wanted = {row["id"] for row in good[-10:]}, shown()
    for _ in range(2):
        expect(not mend(c, f"get-back {table} {before} 'id<{KEYS // 2}'"), "getting rows back has stopped")
        expect(shown() == wanted | {key: row for key, row in lost.items() if key not in written}, f"after getting rows back, {table} has {shown()}")
    expect(wait_until(lambda: play(follower.changes(), ranked) == shown(), 60), "the follower's copy is wrong")
    expect(play(Consumer(c, table).to_the_end().changes(), ranked) == shown(), "the consumer's copy is wrong")


def a_repeated_row_is_not_taken_for_the_bad_one(c):
    run(c, "create", "repeats", "id:long:required", "a,b:long", "--key", "id")
    versions = [c.append("repeats", [{"id": 1, "a,b": n}]).ok().json()["version"] for n in (0, 1, 2, 1)]
    assert not mend(c, f"undo repeats {versions[0]} _turntable_version={versions[-1]}")
    expect(c.rows("repeats") == [{"id": 1, "a,b": 2}], f"the table has {c.rows('repeats')}")


def refusals(c, york):
    def stops(table, words, why):
        before, complaints = c.rows(table), mend(c, words)
        expect(why in complaints and c.rows(table) == before, f"{words} said {complaints!r}, and left {c.rows(table)}")

    c.create("plain", id="long")
    c.append("plain", [{"id": n} for n in range(4)]).ok()
    before = delete(c, "plain", "id=0")
    delete(c, "plain", "id=1")
    stops("plain", f"get-back plain {before} 'id IN (0, 2)'", "still in the table")
    stops("plain", f"get-back plain {before} 'id<2'", "has removed some of those rows")
    assert not shell(c, f"for _ in 1 2; do python3 mend.py get-back plain {before} id=0; done")
    expect(sorted(row["id"] for row in c.rows("plain")) == [0, 2, 3], f"the table has {c.rows('plain')}")

    keyed(c, "taken", "n:long", flags="--provenance")
    before = c.append("taken", [{"id": 1, "n": 1}]).ok().json()["version"]
    c.append("taken", [{"id": 1, "n": 666}, {"id": 2, "n": 2}], token=york).ok()
    delete(c, "taken", "n=666")
    stops("taken", f"undo taken {before} _turntable_writer=york", "removed or updated a bad row")
    stops("taken", f"undo taken {before} _turntable_writer=yrok", "no write since")

    keyed(c, "fed")
    assert produce(c, "fed", ('{"id":1}', '{"id":1}'))
    stops("fed", f"get-back fed {delete(c, 'fed', 'id=1')} id=1", "Kafka feeds")

    c.create("exact", id="long", _turntable_value="binary", _turntable_error="string", _turntable_arrived="timestamptz")
    assert len(produce(c, "exact", (None, '{"id":1}'), (None, "2;york"))) == 2
    before = delete(c, "exact", "_turntable_arrived IS NOT NULL")
    stops("exact", f"get-back exact {before} '_turntable_arrived IS NOT NULL'", "unfit rows")
    assert not mend(c, f"get-back exact {before} '_turntable_error IS NULL'") and [row["id"] for row in c.rows("exact")] == [1]


def case():
    c = Cluster("--nodes 1")
    york = c.new_token("york", "append")
    mend_at_random(c, "ranked", True, york)
    mend_at_random(c, "last_wins", False, york)
    a_repeated_row_is_not_taken_for_the_bad_one(c)
    refusals(c, york)


main(case)
