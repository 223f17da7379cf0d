"""Promises 1 and 2. As forgotten-history-is-acknowledged, but no request is late: the stamps that were on their way are simply lost. The frozen node wakes
when the others have gone on from the snapshot. It gets a stamp stored afresh, and answers 200 with versions that belong to other writes."""
import time

from _forgotten import Forgotten
from harness import main


def case():
    for _ in range(3):  # One try misses it now and then.
        history = Forgotten()
        history.lose_stamps()
        history.write(10, 11)
        time.sleep(5)
        history.wake()
        history.check("after the frozen node has woken")
        history.cluster.down()


main(case)
