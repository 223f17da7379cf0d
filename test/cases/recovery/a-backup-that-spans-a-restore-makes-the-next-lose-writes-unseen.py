# takes: 40
"""B1, O12, O13, O37: with sound stores, `restore` brings back every acknowledged write and delete "with any backup or none", and otherwise names each loss.

A backup is paused among its tables. Clients go on, the nodes stop, and the catalog is restored with --overwrite. The backup wakes and exits with 0.
It has tables from before that restore, and says that it is from after it. The catalog is lost before a node has run. A restore with that backup
passes over the whole version log, exits with 0 and warns of nothing. With CONTROL=1 the backup wakes before the first restore."""
import concurrent.futures
import json
import os
import signal
import subprocess
import time

from _durability_parts import ids, lose_catalog, must, start, stop, tool, write
from harness import BINARY, Cluster, expect, in_time, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("scans")
    write(c, "scans", 0)
    with concurrent.futures.ThreadPoolExecutor(8) as pool:  # only so that a backup takes long enough to be caught
        list(pool.map(lambda n: c.create(f"other_{n}"), range(1000)))
    argv = [BINARY, "backup", "catalog.backup", "--catalog", ",".join(c.info["catalog"]["endpoints"]), "--store", c.parts["store"]["url"]]
    begin = lambda: subprocess.Popen(argv, env={"TURNTABLE_SECRET": c.info["secret"]}, cwd=c.directory)
    began = time.monotonic()
    assert begin().wait() == 0
    takes, backup = time.monotonic() - began, begin()
    time.sleep(takes / 2)
    backup.send_signal(signal.SIGSTOP)
    in_time(backup.poll() is None, "the backup had ended")

    def wake() -> None:
        backup.send_signal(signal.SIGCONT)
        print("the backup exits with", backup.wait(60))

    write(c, "scans", 1, 2)
    c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.0").ok()
    acknowledged = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(15)
    stop(c)
    if os.environ.get("CONTROL"):
        wake()
    must(tool(c, "restore", "--overwrite", "--json"))
    if not os.environ.get("CONTROL"):
        wake()

    lose_catalog(c)
    done = tool(c, "restore", "catalog.backup", "--json")
    expect(done.returncode == 0, f"the stores are sound, and the restore fails: {done.stderr[:300]}")
    report = json.loads(done.stdout)
    in_time(next(table for table in report["tables"] if table["table"] == "scans")["saved_version"] == 1, "the backup had not read the table")
    start(c)
    expect(ids(c, "scans") == [1, 2], f"the table had the ids [1, 2] at {acknowledged}, and has {ids(c, 'scans')}. The restore has named no loss, and asks for the writes since {report.get('resend_from')}")


main(case)
