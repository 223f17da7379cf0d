"""Promise 1. A backup catches two versions whose stamps never reach the store. The catalog comes back from a snapshot of just before, and gives
version 2 to another write, which is acknowledged. A restore from that backup must keep this write, although the backup's history is longer."""
from _durability_parts import must, tool
from _forgotten import Forgotten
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
