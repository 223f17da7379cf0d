# needs: kafka
# seconds: 700
# takes: 170
"""The freight history while the catalog is lost or goes back again and again, with swaps that are not yet folded, and all nodes crash or sleep.
Nothing that a client was told may change. parts/_freight_run.py explains SEED and the other variables."""
import time

from _freight_run import Run, main
from _mixed_clients import Client
from _mixed_replays import ReplayFaults


class Spaced(ReplayFaults):
    """Leaves the nodes time to make an index, which each loss must then not spoil."""

    def trouble(self) -> None:
        time.sleep(self.random.choice([0, 0, 6]))
        super().trouble()


def history(run: Run) -> str:
    run.use_format_7()
    run.start_clients(run.seconds)
    time.sleep(15)
    Spaced(Client(run, "faults")).play(run.until - 3)
    return run.finish()


main(history, 100)
