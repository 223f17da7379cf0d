# needs: readers kafka
# seconds: 700
"""P106 to P110, P126, P133 and P134: a few tables are kept busy with repeats and deletes, while the catalog is lost or goes back and all nodes crash or sleep.
FLAGS are those of `up`, FAULTS=mixed has the usual faults instead, FAULTS=moments has only rollbacks by a moment,
and EPOCHS=default leaves every setting as it is. parts/_mixed_run.py explains SEED and the other variables."""
import os
import time

import _mixed_run
from _mixed_busy import busy_crews, check_kafka_columns
from _mixed_clients import now
from _mixed_replays import FORGETTING, ReplayFaults
from harness import main

read_everything = _mixed_run.last_look


class Moments(ReplayFaults):
    """Each comes while PUTs are under way, so a run has many more versions that are made again."""

    def play(self, until, only_long=False):
        while now() < until - 6:
            time.sleep(self.random.uniform(1, 2))
            self.age = self.random.choice([0.15, 0.3])
            self.snapshot(unseen=True)
            self.begin(FORGETTING)(now())
            self.check_parts()


def last_look(client):
    read_everything(client)
    check_kafka_columns(client)


def case():
    crews, faults = busy_crews(), os.environ.get("FAULTS", "replays")
    if faults == "moments":
        _mixed_run.ReplayFaults, faults = Moments, "replays"
    _mixed_run.steady_crews, _mixed_run.last_look = lambda *_: crews, last_look
    return _mixed_run.play("shared", compressed=os.environ.get("EPOCHS") != "default", faults=faults,
                           steady=True, flags=os.environ.get("FLAGS", "--nodes 3 --store-latency 25ms"))


main(case)
