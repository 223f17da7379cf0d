"""Promise 1: "A repeat lands in only one table, even if the table's name has passed to another ... Otherwise it is refused, or recognized by
its key in a renamed table" (docs/guarantees.md). "A node insists on the generation while a former table of that name has not been erased" (docs/reading.md).

A table is rotated: it is renamed, and a new one gets its name. Other tables are then renamed over 4,096 times, as when a cluster with that many
tables rotates them all. The old table is still there, and the keys are a minute old. But nodes no longer ask it. So the repeats of a write with a key
and of a numbered write land a second time, the repeat of a delete removes rows of the new table, and `after=` passes over its first rows. No part fails."""
import concurrent.futures
import time

from harness import BARE, GENERATION, Cluster, expect, main

NUMBERED = {"Turntable-Producer": "depot", "Turntable-Sequence": "1"}


def rename_others(cluster, times):
    def rename(n):
        cluster.create(f"other_{n}_0")
        for i in range(times // 16):
            while (reply := cluster.call("PATCH", f"/v1/tables/other_{n}_{i}", {"name": f"other_{n}_{i + 1}"})).status == 503:
                time.sleep(0.1)
            reply.ok()
        cluster.call("DELETE", f"/v1/tables/other_{n}_{times // 16}").ok()

    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(rename, range(16)))


def send(cluster, table, node, meant):
    return [cluster.append(table, [{"id": 1}], key="once", node=node), cluster.append(table, [{"id": 2}], headers=NUMBERED, node=node),
            cluster.call("DELETE", f"/v1/tables/{table}/rows?where=id.ge.100", headers={"Idempotency-Key": "tidy", **meant}, node=node)]


def play(cluster, table, renames):
    cluster.create(table)
    meant = {GENERATION: cluster.call("GET", f"/v1/tables/{table}").ok().headers[GENERATION]}
    seen = max(reply.ok().json()["version"] for reply in send(cluster, table, 0, meant))
    cluster.call("PATCH", f"/v1/tables/{table}", {"name": f"{table}_monday"}).ok()
    cluster.create(table)
    cluster.append(table, [{"id": 100}]).ok()
    cluster.append(table, [{"id": 7}]).ok()
    rename_others(cluster, renames)

    wrong = []
    later = cluster.call("GET", f"/v1/tables/{table}/rows?after={seen}", node=1)
    if later.status == 200 and len(later.lines()) < 2:
        wrong.append(f"after={seen} of the old table gave {later.lines()} of the new one's 2 rows")
    print(*(f"{reply.status} {reply.text[:110].strip()}" for reply in send(cluster, table, 1, BARE) + send(cluster, table, 1, meant)[2:]), sep="\n")
    assert [row["id"] for row in cluster.rows(f"{table}_monday")] == [1, 2]
    ids = [row["id"] for row in cluster.rows(table)]
    wrong += [f"the repeat {how} landed in both tables" for id, how in [(1, "with a key"), (2, "with a sequence")] if id in ids]
    return wrong + ["the repeat of the delete removed an acknowledged row of the new table"] * (100 not in ids)


def case():
    cluster = Cluster("--nodes 2")
    assert not (wrong := play(cluster, "control", 64)), wrong
    wrong = play(cluster, "scans", 4800)
    expect(not wrong, "; ".join(wrong))


main(case)
