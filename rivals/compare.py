"""Compares Turntable with Iceberg, Delta Lake and DuckLake on this machine. See docs/performance.md."""

import argparse
import functools
import json
import math
import os
import pathlib
import tempfile

import rows
import services
import systems
import trial
from trial import Load

WRITERS = 48
TRIALS = {
    "alone": None,
    "flat-out": Load(WRITERS),
    "paced-300": Load(WRITERS, rate=300),
    "batcher-300": Load(1, rate=300, batching=True),
    "batcher-3000": Load(1, rate=3000, batching=True),
    "batcher-30000": Load(1, rate=30000, batching=True),
    # Only for Turntable: to a rival, more requests in flight are only more conflicts.
    "open-300": Load(WRITERS, rate=300, in_flight=8),
    "open-10000": Load(WRITERS, rate=10000, in_flight=24),
}


def show(figure):
    if isinstance(figure, float):
        return "never" if math.isinf(figure) else f"{figure:,.1f}" if figure < 100 else f"{figure:,.0f}"
    return str(figure)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=systems.SYSTEMS, default=list(systems.SYSTEMS))
    parser.add_argument("--trials", nargs="+", choices=TRIALS, default=list(TRIALS))
    parser.add_argument("--seconds", type=int, default=15, help="the length of each trial")
    parser.add_argument("--nodes", type=int, default=48, help="Turntable's")
    parser.add_argument("--catalog-latency", default="5ms", help="the round trip to Postgres, or to Turntable's catalog")
    parser.add_argument("--base-port", type=int, default=27400, help="1,003 ports from here are used")
    parser.add_argument("--json", type=argparse.FileType("a"), help="also append each result to this file")
    args = parser.parse_args()

    with tempfile.TemporaryDirectory() as shared:
        rows_path = pathlib.Path(shared) / "rows.arrow"
        rows.generate(rows_path, max((TRIALS[name] or Load(1)).writes(args.seconds) for name in args.trials))
        for system in args.systems:
            ours = system.startswith("turntable")
            nodes = args.nodes if ours else 1
            with tempfile.TemporaryDirectory() as own, \
                    services.site(pathlib.Path(own), args.base_port, nodes, args.catalog_latency) as site:
                for name in args.trials:
                    load = TRIALS[name]
                    if load and (system == "turntable-duckdb" or load.in_flight > 1 and not ours):
                        continue
                    connect = functools.partial(systems.SYSTEMS[system], site, name.replace("-", "_"))
                    result = {"load average before": os.getloadavg()[0]}
                    if load:
                        result = trial.run(site, connect, load, args.seconds, rows_path) | result
                    else:
                        result = trial.alone(connect, args.seconds, rows_path) | result
                    print(f"{system:17}{name:14}", " | ".join(f"{k} {show(v)}" for k, v in result.items()), flush=True)
                    if args.json:
                        finite = {k: None if v == math.inf else v for k, v in result.items()}
                        print(json.dumps({"system": system, "trial": name} | finite), file=args.json, flush=True)


if __name__ == "__main__":
    main()
