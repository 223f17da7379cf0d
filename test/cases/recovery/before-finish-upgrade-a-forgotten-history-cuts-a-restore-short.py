# fails: are lost or misplaced\. Their versions were acknowledged as
"""Promise 1. This is forgotten-history-cuts-a-restore-short on a cluster that runs only this build, but has not had its `finish-upgrade`.
All nodes crash while two writes' stamps are on their way. The catalog comes back from a snapshot of just before, and gives those versions to other writes,
which are acknowledged. When the catalog is lost, the restore drops them, although the store has lost nothing. CONTROL=1 finishes the upgrade first. The earlier release comes from _known_builds."""
from _known_format4 import Forgotten
from harness import main


def case():
    history = Forgotten()
    c = history.cluster
    c.kill("node-1")
    history.write(10)
    history.deliver_stamps()
    history.write(11, 12, 13)
    c.kill(*c.nodes)
    history.lose_catalog_and_restore()


main(case)
