# takes: 90
"""Promises 1 to 3. While swaps are folded, nodes die and sleep, the groups are raised, and `verify` and `backup` run.
Then the catalog goes back to a snapshot from before the last raise, and later is lost."""
from _durability_parts import (
    carry_on_from,
    copy_disk,
    lose_catalog,
    must,
    restore_anyway,
    start,
)
from _folds import History
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 5 --zones 2", epoch_length="2s")
    history = History(c, 200)

    def check_and_back_up():
        for words in (["verify"], ["backup", c.directory / "live.backup"]):
            done = c.cli(*words)
            expect(done.returncode == 0, f"{words[0]} failed beside folds: {(done.stdout + done.stderr)[-400:]}")

    for groups, name in enumerate(c.nodes, 5):
        history.await_writes()
        if name == c.nodes[-1]:
            copy_disk(c, "catalog-1", "snapshot")
        wait_until(lambda groups=groups: c.call("PUT", "/v1/cluster/groups", {"groups": groups}).status == 200, 20)
        (c.kill if groups % 2 else c.pause)(name)
        history.await_writes(100)
        check_and_back_up()
        (c.start if groups % 2 else c.resume)(name)
        assert c.await_ready(seconds=60)
    history.await_writes()
    c.kill(*c.nodes)
    carry_on_from(c, "snapshot")
    start(c)
    history.await_writes()
    check_and_back_up()
    c.kill(*c.nodes)
    lose_catalog(c)
    must(restore_anyway(c, "live.backup"))
    start(c)
    history.await_writes()
    history.judge()
    expect(wait_until(lambda: history.unfolded() == 0, 60), "some swaps are never folded")
    check_and_back_up()


main(case)
