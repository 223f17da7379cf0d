# takes: 150
# seconds: 500
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. The reference allows a reject only if the delete of an updated primary key does not come.
Kafka Connect is killed while a batch waits for such a delete, and is started 30 s later. Every delete comes. But the node has counted Connect's absence as the wait, gives up
at the first retry, and then lets no batch of that table wait for five minutes. So rows vanish: the old key is deleted and the new one is a reject. That also hits later, single updates.
FAULT=none is the control, and FAULT=pause or store has Connect or the store paused for 35 s instead. This needs Debian's postgresql and .venv-connect."""
import os
import signal
import tempfile
import time

from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

ROWS, LATER, FAULT = 300, 10, os.environ.get("FAULT", "restart")


def case():
    c = Cluster("--nodes 1")
    worker = [f"offset.storage.file.filename={tempfile.mkdtemp()}/offsets", "offset.flush.interval.ms=1000"]

    def ids():
        return {row["id"] for row in c.rows("notes", "?columns=id")}

    def rejects():
        return c.call("GET", "/v1/tables/notes/rejects").ok().lines()

    def lacking(wanted, before=0):
        assert wait_until(lambda: len(wanted - ids()) <= len(rejects()) - before, 150, 0.5)
        time.sleep(3)
        return wanted - ids()

    with Postgres() as source:
        source.sql(f"""create table notes (id bigint primary key, body text); alter table notes alter body set storage external;
                       insert into notes select n, repeat(md5(n::text), 80) from generate_series(1, {ROWS + LATER}) n""")
        mirror(c, "notes", "body:string")
        source.send_whole_rows()
        debezium = connect(c, worker)
        assert wait_until(lambda: len(ids()) == ROWS + LATER, 120)
        source.sql("insert into notes values (0, '')")
        assert wait_until(lambda: 0 in ids(), 60)
        time.sleep(3)  # Connect saves that its snapshot is done.
        source.sql(f"update notes set id = id + 1000 where id between 1 and {ROWS}")
        assert wait_until(lambda: 1 not in ids(), 60, 0.02)  # The first of the statement's batches has landed.
        if FAULT == "restart":
            debezium.kill()
            time.sleep(30)
            connect(c, worker)
        elif FAULT == "pause":
            debezium.send_signal(signal.SIGSTOP)
            time.sleep(35)
            debezium.send_signal(signal.SIGCONT)
        elif FAULT == "store":
            c.pause(*c.names("store"))
            time.sleep(35)
            c.resume(*c.names("store"))
            assert c.await_ready()
        first = lacking(set(range(1001, 1001 + ROWS)))
        later = set()
        for n in range(ROWS + 1, ROWS + LATER + 1):
            before = len(rejects())
            source.sql(f"update notes set id = id + 1000 where id = {n}")
            later |= lacking({n + 1000}, before)
    outcome = f"the table lacks {len(first)} of the {ROWS} moved rows, and {len(later)} of {LATER} that were moved one by one afterwards; it has {len(rejects())} rejects"
    expect(not first and not later, outcome)
    return outcome


main(case)
