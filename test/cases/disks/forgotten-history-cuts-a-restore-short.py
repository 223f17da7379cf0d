"""Promise 1, and docs/recovery.md: "every acknowledged write, delete, alteration and drop is in" the version log. Two writes land, and all nodes crash while
the stamps are on their way. The catalog comes back from a snapshot of just before, and gives the same versions to other writes, which are acknowledged.
The stamps arrive some seconds late. When the catalog is lost before the next checkpoint, the restore drops every write since the snapshot, although the store has lost nothing."""
from _forgotten import Forgotten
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
