# needs: kafka
# seconds: 700
# takes: 170
"""The freight history while nodes, the catalog's members and the stores are killed, paused and cut off. parts/_freight_run.py explains SEED and the other variables."""
from _freight_run import Run, main
from _mixed_clients import Client
from _mixed_faults import Faults


def history(run: Run) -> str:
    run.use_format_7()
    run.start_clients(run.seconds)
    Faults(Client(run, "faults")).play(run.until - 3)
    return run.finish()


main(history, 90)
