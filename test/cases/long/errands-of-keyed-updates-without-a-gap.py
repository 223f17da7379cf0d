# needs: readers
# seconds: 700
"""P160: as errands-of-keyed-updates, but erasure is so far off that no fault can put the reader behind it. So any 410 is a bug, and every update is judged."""
import math

from _counted_keys import counted_keys
from _errands_run import Errand, play
from harness import main


def counted_keys_without_a_gap(client: Errand) -> None:
    counted_keys(client, period=math.inf)


main(lambda: play([counted_keys_without_a_gap], [], more_flags="--store-latency 10ms", erase_within=3600))
