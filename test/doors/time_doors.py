"""Times each feature through each interface, on three nodes of a local cluster, and checks every answer.

Each cell has the milliseconds for one row, for an eighth of --megabytes, and for all of it, as NDJSON counts them.
In brackets is the nodes' CPU time during the last of those, which includes their maintenance of earlier tables.
"""

import argparse
import gc
import itertools
import os
import pathlib
import re
import sys
import tempfile
import traceback

import features  # noqa: F401 - registers its doors
import local
import ways_in  # noqa: F401
import ways_out  # noqa: F401
from shapes import SHAPES, Data
from trial import DOORS, Trial

FAILED = "FAILED"


def time_door(name: str, trials: list[Trial]) -> str:
    try:
        for trial in [trials[0], *trials]:  # The first call pays for imports and connections.
            DOORS[name](trial)
    except Exception:  # noqa: BLE001 - the other doors are still worth timing
        traceback.print_exc()
        return FAILED
    return " / ".join(f"{trial.seconds * 1000:.0f}" for trial in trials) + f" ({trials[-1].node_seconds * 1000:.0f})"


def time_shape(shape: str, doors: list[str], sizes: list[int], seed: int) -> dict[str, str]:
    """Returns each door's cell."""
    cells, inputs = {}, [Data.make(shape, size, seed) for size in sizes]
    gc.freeze()  # Or else the Python client would be charged for walking all these rows.
    for writes, names in itertools.groupby(doors, lambda name: name.startswith("in:")):
        # Writes get the default. The other doors wait for a checkpoint, which would take minutes.
        os.environ["TURNTABLE_EPOCH_LENGTH"] = "30s" if writes else "500ms"
        with tempfile.TemporaryDirectory() as directory, local.up(directory, 0):
            trials = [Trial(pathlib.Path(directory), data) for data in inputs]
            for name in names:
                cells[name] = time_door(name, trials)
                print(f"{shape}, {name}: {cells[name]}", file=sys.stderr)
    return cells


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--doors", default="", help="a regular expression that picks doors by name")
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--megabytes", type=float, default=32)
    parser.add_argument("--seed", type=int, default=1, help="another one gives other rows")
    args = parser.parse_args()
    doors, size = sorted((name for name in DOORS if re.search(args.doors, name)), key=lambda name: not name.startswith("in:")), int(args.megabytes * 1e6)
    columns = [time_shape(shape, doors, [1, size // 8, size], args.seed) for shape in args.shapes]
    for line in [["door", *args.shapes], ["---"] * (len(columns) + 1), *([name, *(cells[name] for cells in columns)] for name in doors)]:
        print("|", " | ".join(line), "|")
    return any(FAILED in cells.values() for cells in columns)


if __name__ == "__main__":
    sys.exit(main())
