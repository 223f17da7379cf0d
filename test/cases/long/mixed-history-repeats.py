# needs: readers kafka
# seconds: 700
"""P106 to P110, P126, P133 and P134: a few tables are kept busy with repeats and deletes, while the catalog is lost or goes back and all nodes crash or sleep.
FLAGS are those of `up`, FAULTS=mixed has the usual faults instead, and EPOCHS=default leaves every setting as it is. parts/_mixed_run.py explains SEED and the other variables."""
import os

import _mixed_run
from _mixed_busy import busy_crews, check_kafka_columns
from harness import main

read_everything = _mixed_run.last_look


def last_look(client):
    read_everything(client)
    check_kafka_columns(client)


def case():
    crews = busy_crews()
    _mixed_run.steady_crews, _mixed_run.last_look = lambda *_: crews, last_look
    return _mixed_run.play("shared", compressed=os.environ.get("EPOCHS") != "default", faults=os.environ.get("FAULTS", "replays"),
                           steady=True, flags=os.environ.get("FLAGS", "--nodes 3 --store-latency 25ms"))


main(case)
