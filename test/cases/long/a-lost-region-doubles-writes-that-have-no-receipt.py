# takes: 120
# seconds: 600
# fails: writes without a receipt have landed again
"""As a-lost-region-costs-no-write-that-is-sent-again, but the clients also send the writes whose names, as the restore warns, may be lost.
One without its receipt can't be told from a new write. The copies here lack their first manifests, stamps and packs."""
import math
import random
from collections.abc import Callable

from _lagging_copy import lose_a_region
from harness import expect, main


def lacking_the_first(count: int) -> Callable[[random.Random, str], float]:
    seen: dict[str, list[str]] = {}

    def lag(_: random.Random, key: str) -> float:
        kind = next((word for word in (".manifest", "stamps/", "packs/") if word in key), "")
        if key not in (keys := seen.setdefault(kind, [])):
            keys.append(key)
        return math.inf if kind and keys.index(key) < count * (1 if kind == ".manifest" else 20) else 0
    return lag


def case() -> str:
    doubles: list[str] = []
    summary = lose_a_region(lacking_the_first(3), lacking_the_first(6), doubles=doubles)
    expect(not doubles, f"writes without a receipt have landed again in {doubles}; {summary}")
    return summary


main(case)
