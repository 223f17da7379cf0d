"""B1, O11, O12, O13: with sound stores, `restore` brings back every acknowledged write "with any backup or none".

Scheduled backups go on while `restore --overwrite` runs. Nothing is paused. One of them takes the tables that are being put back for erased ones, and exits with 0.
The catalog is lost before a node has run. A restore with the backup that has the fewest tables brings those back empty, and warns of nothing.
With CONTROL=1 the backups begin after the first restore."""
import concurrent.futures
import os
import re
import subprocess
import threading
import time

from _durability_parts import ids, lose_catalog, must, start, stop, tool, write
from harness import BINARY, Cluster, expect, in_time, main

TABLES = 600


def case() -> None:
    c = Cluster("--nodes 1")
    pool, restored, saved, failed = concurrent.futures.ThreadPoolExecutor(8), threading.Event(), [], []
    list(pool.map(lambda n: (c.create(f"t{n}"), write(c, f"t{n}", n)), range(TABLES)))
    stop(c)

    def back_up(schedule: int) -> None:
        time.sleep(schedule * 0.17)
        for n in range(1000):
            last, file = restored.is_set(), f"{schedule}-{n}.backup"
            done = subprocess.run([BINARY, "backup", file, "--catalog", ",".join(c.info["catalog"]["endpoints"]), "--store", c.parts["store"]["url"]],
                                  env={"TURNTABLE_SECRET": c.info["secret"]}, cwd=c.directory, capture_output=True, text=True, check=False)
            if done.returncode == 0:
                saved.append((int(re.match(r"Saved (\d+)", done.stdout)[1]), file))
            else:
                failed.append(done.stderr)
            if last:
                return

    schedules = [] if os.environ.get("CONTROL") else [pool.submit(back_up, n) for n in range(2)]
    must(tool(c, "restore", "--overwrite", "--json"))
    restored.set()
    for schedule in schedules or [pool.submit(back_up, 0)]:
        schedule.result()
    tables, file = min(saved)
    in_time(os.environ.get("CONTROL") or tables < TABLES or any("catalog is empty" not in said for said in failed), "no backup has met the restore")

    lose_catalog(c)
    done = tool(c, "restore", file, "--json")
    expect(done.returncode == 0, f"the stores are sound, and the restore fails: {done.stderr[:300]}")
    start(c)
    empty = sum(ids(c, f"t{n}") != [n] for n in range(TABLES))
    expect(not empty, f"a backup has saved {tables} of {TABLES} tables and exited with 0. After a restore with it, which named no loss, {empty} tables have lost their row")


main(case)
