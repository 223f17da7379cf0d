# takes: 70
"""docs/security.md: "A token may be 5 s ahead of its quota. Until then a write of any size passes". docs/writing.md: "If a load stops, run the same command again".

An idle token loads a file of one piece, which is worth 30 s of its quota. The rows land. But load's notes now count too, and the one after the write
would have to wait for longer than load tries, so it fails. Run again once the quota has caught up, it sends the piece again, which counts again, and fails alike.
Since the load is never noted as finished, the path's next file is refused even with --new. The last release succeeded at once. The control has no quota."""
import random

from harness import Cluster, expect, main, wait_until

RATE, ROWS = 10_000, 300


def case():
    c = Cluster("--nodes 1")

    def load(table, token, day, *flags):
        path, draw = c.directory / f"{table}.csv", random.Random(day)
        path.write_text("id,val\n" + "".join(f"{day * ROWS + n},x{draw.randbytes(500).hex()}\n" for n in range(ROWS)))
        return c.cli("load", path, "--url", c.url(), "--token", token, *flags)

    def play(table, **quota):
        c.create(table)
        token, runs = c.new_token(table, "append", **quota), []
        for day, flags in ((1, []), (1, []), (2, ["--new"])):
            assert wait_until(lambda: c.append("probes", [{"id": 0}], token=token).status == 200, 50, 1)
            runs.append(load(table, token, day, *flags))
            print(table, runs[-1].returncode, runs[-1].stdout, runs[-1].stderr)
        return runs, len(c.rows(table))

    c.create("probes")
    runs, rows = play("control")
    assert not any(run.returncode for run in runs) and rows == 2 * ROWS
    runs, rows = play("scans", quota={"bytes_per_second": RATE})
    expect(not all(run.returncode for run in runs), f"under a quota, load failed each time, and {rows} of {2 * ROWS} rows have landed: {[run.stderr for run in runs]}")
    expect(rows == 2 * ROWS, f"{rows} of {2 * ROWS} rows have landed")


main(case)
