# takes: 90
"""docs/recovery.md, after a restore: clients send their writes again from the time that it prints, and each is then there once.
The copies of the bucket lag at random. In some, one kind of object lags far more than the others."""
import random
from collections.abc import Callable

from _lagging_copy import lose_a_region
from harness import main


def lag(median: float, *slow: str) -> Callable[[random.Random, str], float]:
    return lambda draws, key: median * draws.lognormvariate(0, 1) * (20 if any(word in key for word in slow) and draws.random() < 0.5 else 1)


main(lambda: lose_a_region(lag(0.5), lag(1.5), lag(0.2, "/data/"), lag(0.2, "/data/", "packs/"), lag(0.2, ".manifest", "stamps/"), lag(0.4, "tables/", "stamps/")))
