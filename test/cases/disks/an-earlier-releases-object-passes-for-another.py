# takes: 70
"""Nothing records what the objects of 08d015a hold, so another table's of the same size passed for one, and a table showed the other's history.
Maintenance must write them again, even for tables to which nobody writes."""
from _durability_parts import get, keys, put
from _known_builds import await_checkpoints, build, migrate
from harness import Cluster, expect, main, wait_until


def case():
    build("08d015a")
    c = Cluster("--nodes 1", epoch_length="500ms")

    def write(table, n):
        rows = [{"id": i % 2} for i in range(2000)]
        return c.append(table, rows, headers={"Turntable-Producer": table, "Turntable-Sequence": str(n)}).ok().json()

    def archived(folder):
        return {key for kind in ("manifests", "history", "index", "removed") for key in keys(c, f"tables/{folder}/{kind}/")}

    for table in "a", "b":
        c.create(table, id="long")
        for n in range(1, 21):
            write(table, n)
        c.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.{int(table == 'a')}").ok()
        if c.versions(table)[-1]["kind"] != "checkpoint":
            await_checkpoints(c, table, 1)
    own, other = sorted({key.split("/")[1] for key in keys(c, "tables/")})
    old, others = {key: len(get(c, key)) for key in archived(own)}, [get(c, key) for key in archived(other)]
    assert any("/removed/" in key for key in old), old
    history = c.versions("a")

    assert migrate(c)
    expect(wait_until(lambda: not old.keys() & archived(own), 150, 1), f"the table still rests on {old.keys() & archived(own)}")
    for key, size in old.items():
        put(c, key, min(others, key=lambda body, size=size: abs(len(body) - size)))
    assert migrate(c)  # which empties the caches
    expect(c.versions("a")[:len(history)] == history, "the history has changed")
    expect(all(write("a", n)["duplicate"] for n in range(1, 21)), "a repeat has landed")
    expect(c.rows("a") == [{"id": 0}] * 20_000, "the wrong rows count as deleted")
    expect((checked := c.cli("verify")).returncode == 0, checked.stdout)


main(case)
