# fails: are lost or misplaced\. Their versions were acknowledged as
"""Promise 1. This is forgotten-history-is-in-a-backup on a cluster that runs only this build, but has not had its `finish-upgrade`. A backup has two versions
that the catalog then forgets. A restore from it keeps those, of which no client was told, and gives up the write that was acknowledged in their place.
CONTROL=1 finishes the upgrade first. The earlier release comes from _known_builds."""
from _durability_parts import must, tool
from _known_format4 import Forgotten
from harness import main


def case():
    history = Forgotten(meanwhile=lambda history: must(tool(history.cluster, "backup", "late.backup")))
    c = history.cluster
    c.kill("node-1")
    history.lose_stamps()
    history.write(10)
    c.kill(*c.nodes)
    history.lose_catalog_and_restore("late.backup")


main(case)
