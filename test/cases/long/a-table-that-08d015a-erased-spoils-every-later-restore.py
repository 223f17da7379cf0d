# fails: after a restore without a loss, a new producer's first write gets
# takes: 60
"""docs/recovery.md: with sound stores a restore brings everything back, and "the file is optional".

08d015a has once erased a dropped table. The cluster is upgraded to format 6. Later the catalog is lost and restored without a backup, with no loss named.
Every table then refuses every new producer."""
import time

from _durability_parts import lose_catalog, must, restore_anyway, start, stop
from _known_builds import build, migrate
from harness import Cluster, expect, main, wait_until


def case():
    build("08d015a")
    c = Cluster("--nodes 1", epoch_length="200ms", erase_within="24s")
    first_write = lambda table, depot: c.append(table, [{"id": 1}], headers={"Turntable-Producer": depot, "Turntable-Sequence": "1"})
    c.create("tmp"), c.create("scans")
    c.call("DELETE", "/v1/tables/tmp").ok()
    assert wait_until(lambda: "erased a dropped table" in c.log(c.nodes[0]), 90, 0.5)
    time.sleep(2)
    assert migrate(c)
    assert wait_until(lambda: c.call("POST", "/v1/cluster/finish-upgrade").status == 200, 20)
    first_write("scans", "depot-1").ok()
    c.new_token("depot", "read")  # Its answer waits for the settings log.
    stop(c)
    lose_catalog(c)
    must(restore_anyway(c))
    start(c)
    c.create("never_used")
    answers = {table: first_write(table, "depot-2").status for table in ("scans", "never_used")}
    expect(set(answers.values()) == {200}, f"after a restore without a loss, a new producer's first write gets {answers}")


main(case)
