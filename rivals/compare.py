"""Compares Turntable with what else a user might build, on this machine. See docs/rivals.md."""

import argparse
import concurrent.futures
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

from system import DRIVER, until
from systems import clickhouse, delta, ducklake, iceberg, kafka, postgres, turntable

SYSTEMS = {
    "turntable": turntable.Turntable, "kafka": kafka.Kafka, "postgres": postgres.Postgres, "postgres-x3": postgres.ReplicatedPostgres,
    "clickhouse": clickhouse.ClickHouse, "iceberg": iceberg.Iceberg, "delta": delta.Delta, "ducklake": ducklake.DuckLake,
}
RATE = 3000  # the Harrowgate load, in writes a second
MULTIPLES = [2, 4, 6, 8, 12, 16, 24, 32]
NEVER_MS = 30_000  # the wait that the driver gives a write which was not sent or not acknowledged
# A row as the driver spells it, which spares the check from parsing it.
LINE = """concat('{"parcel":"', parcel, '","scanned_at":"', strftime(make_timestamp(epoch_us(scanned_at)), '%Y-%m-%dT%H:%M:%S.%fZ'),
    '","depot":', depot, ',"event":"', event, '","postcode":', coalesce('"' || postcode || '"', 'null'),
    ',"weight_kg":', weight_kg, ',"order_id":', order_id, ',"fragile":', fragile, '}')"""


def percentile(values, share):
    return sorted(values)[int(share * (len(values) - 1))]


class Trials:
    """One system under the driver."""

    def __init__(self, system):
        self.system, self.rows, self.db = system, 0, system.reader()
        self.driver = system.run("driver", [DRIVER, "load", system.protocol, *(f"127.0.0.1:{port}" for port in system.addresses)],
                                 charged=False, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | system.driver_env)

    def ask(self, **request):
        self.driver.stdin.write(json.dumps(request).encode() + b"\n")
        self.driver.stdin.flush()

    def answer(self):
        return json.loads(self.driver.stdout.readline())

    def query(self, *select):
        try:
            return self.db.execute(self.system.select(self.db, *select)).fetchall()
        except Exception:  # It may be connected to a machine that has died.
            self.db = self.system.reader()
            raise

    def load(self, rate, seconds, backlog=60, watch=False):
        """Returns the waits, the costs while the load lasted, and with watch how soon rows were seen."""
        self.ask(rate=rate, seconds=seconds, backlog=backlog)
        probes, start, cpu, puts = self.answer(), time.time(), self.system.cpu_seconds(), self.system.puts()

        def finish():
            result, took = self.answer(), time.time() - start
            return result | {"cores": (self.system.cpu_seconds() - cpu) / took, "puts": (self.system.puts() - puts) / took, "end": time.time()}

        with concurrent.futures.ThreadPoolExecutor() as pool:
            finished = pool.submit(finish)
            seen = self.watch(probes, finished) if watch else None
        self.rows += finished.result()["rows"]
        return finished.result() | {"seen": seen}

    def watch(self, probes, finished):
        """Polls without a pause, and returns the milliseconds from when each probe was due until a query returned it."""
        seen, last_round = [], False
        while probes and not last_round:
            time.sleep(max(0, probes[0]["due"] - time.time()))
            last_round = finished.done() and time.time() > finished.result()["end"] + self.system.lag
            due = [probe for probe in probes if probe["due"] <= time.time()] or probes[:1]
            oldest = min(probe["scanned_at"] for probe in due).replace("T", " ").removesuffix("Z")
            where = f"scanned_at >= '{oldest}' AND parcel IN ({', '.join(repr(probe['parcel']) for probe in due)})"
            found = {parcel for parcel, in until(lambda: [self.query("parcel", where)])[0]}
            seen += [1000 * (time.time() - probe["due"]) for probe in due if probe["parcel"] in found]
            probes = [probe for probe in probes if probe["parcel"] not in found]
        return seen

    def catch_up(self):
        """Returns the seconds until the table has as many rows as were acknowledged."""
        start = time.monotonic()
        while time.monotonic() < start + self.system.lag and self.query("count(*)")[0][0] < self.rows:
            time.sleep(0.1)
        return time.monotonic() - start

    def check(self):
        """Has the driver compare every row of the table with all that it has sent."""
        self.catch_up()
        self.ask(check=str(pipe := self.system.directory / "rows"))
        self.db = self.system.reader()
        self.db.execute(f"SET preserve_insertion_order = false; COPY ({self.system.select(self.db, LINE)}) "
                        f"TO '{pipe}' (FORMAT csv, HEADER false, QUOTE '', DELIMITER '|', USE_TMP_FILE false)")
        return self.answer()


def measure(system, args, figures):
    """Fills in the figures as it goes, so that an error leaves the earlier ones."""
    os.mkfifo(system.directory / "rows")
    system.start_store()
    system.start()
    trials = Trials(system)
    trials.load(args.rate, system.warm_up, watch=True)

    usual = trials.load(args.rate, args.seconds, watch=True)
    figures["ack p50/p99 ms"] = f"{usual['p50']:.1f}/{usual['p99']:.1f}"
    figures["seen p50/p99 ms"] = f"{percentile(usual['seen'], 0.5):.0f}/{percentile(usual['seen'], 0.99):.0f}"
    figures["cores"], figures["PUT/s"] = f"{usual['cores']:.2f}", f"{usual['puts']:.0f}"

    limit = system.limit_ms
    figures["highest"], figures["p99 (driver late) at each load"] = "1x" if usual["p99"] <= limit else "under 1x", ""
    for multiple in (m for m in MULTIPLES if m <= args.up_to):
        step = trials.load(args.rate * multiple, args.seconds / 3, backlog=4 * limit / 1000)
        behind = trials.catch_up()
        p99 = "-" if step["p99"] >= NEVER_MS else f"{step['p99']:.0f}"
        figures["p99 (driver late) at each load"] += f"{multiple}x {p99} ({step['late']:.0f}) "
        if step["p99"] <= limit:
            figures["highest"] = f"{multiple}x on {step['cores']:.1f} cores" + (f", table {behind:.0f} s behind" if system.lag else "")
        if step["p50"] > limit:  # One slow moment can spoil a p99, so only this ends the climb.
            break
    verdict = trials.check()
    figures["lost/doubled/wrong"] = "{lost}/{doubled}/{wrong}".format(**verdict)

    system.settle()
    death = concurrent.futures.ThreadPoolExecutor().submit(lambda: time.sleep(3) or system.lose_machine())
    fault = trials.load(args.rate, args.seconds * 2 / 3, watch=True)
    death.result()
    figures["a death: longest ack/seen"] = f"{fault['max']:.0f}/{max(fault['seen']):.0f}"
    verdict = trials.check()
    figures["lost/doubled/wrong after it"] = "{lost}/{doubled}/{wrong} of {acknowledged}".format(**verdict)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument("--seconds", type=float, default=12, help="of the usual load. A higher load gets a third of it, and a death two thirds")
    parser.add_argument("--rate", type=float, default=RATE, help="the usual load, in writes a second")
    parser.add_argument("--up-to", type=int, default=MULTIPLES[-1], help="the highest multiple of that to try")
    parser.add_argument("--base-port", type=int, default=27400, help="50 ports from here are used")
    parser.add_argument("--logs", type=pathlib.Path, help="keep each process's log in this folder")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))

    table, failed = [], False
    for name in args.systems:
        print(name, file=sys.stderr)
        figures, start = {"system": name}, time.monotonic()
        with tempfile.TemporaryDirectory(prefix="rivals-") as directory:
            os.chmod(directory, 0o711)  # for Postgres's user
            system = SYSTEMS[name](pathlib.Path(directory), args.base_port)
            try:
                measure(system, args, figures)
            except Exception as error:
                traceback.print_exc()
                figures["error"], failed = repr(error)[:120], True
            finally:
                system.destroy(*system.processes)
                for log in system.directory.glob("*.log") if args.logs else ():
                    args.logs.mkdir(exist_ok=True)
                    shutil.copy(log, args.logs / f"{name}-{log.name}")
        table.append(figures | {"took": f"{time.monotonic() - start:.0f}s"})
    columns = list(dict.fromkeys(column for figures in sorted(table, key=len, reverse=True) for column in figures))
    for row in [columns, ["---"] * len(columns), *([figures.get(column, "") for column in columns] for figures in table)]:
        print("|", " | ".join(row), "|")
    sys.exit(failed)


if __name__ == "__main__":
    main()
