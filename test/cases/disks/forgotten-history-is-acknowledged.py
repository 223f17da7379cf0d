"""Promises 1 and 2, which by docs/guarantees.md assume nothing about delays or pauses. Two writes land, and their node is frozen while their stamps are
on their way. The catalog comes back from a snapshot of just before. The other nodes find no stamp, go on, and give the same versions to other writes.
Then the stamps arrive and the node wakes. It answers 200 for writes that the table does not have. Any other answer would be right, and so would having the rows."""
from _forgotten import Forgotten
from harness import main


def case():
    for _ in range(3):  # One try misses it now and then.
        history = Forgotten()
        history.write(10, 11)
        history.deliver_stamps()
        history.wake()
        history.check("after the frozen node has woken")
        history.cluster.down()


main(case)
