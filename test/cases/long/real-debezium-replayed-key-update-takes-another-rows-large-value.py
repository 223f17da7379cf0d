# takes: 120
# seconds: 600
"""docs/kafka.md: Debezium keeps a keyed table equal to its source, also when a primary key is updated. A row moves from key 1 to 2, and a new row takes key 1.
Kafka Connect is killed before it has saved its place, and the table gets 20,000 versions from another writer. Connect then sends those events again.
The node no longer finds the move's first delete, and takes the repeated one for it. So row 2 gets the new row's value, for good and without a reject.
The control is a table without those versions. This needs Debian's postgresql and .venv-connect."""
import concurrent.futures
import subprocess

from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until

TABLES, RIGHT = ("control", "busy"), {1: "B", 2: "A"}


def case():
    c = Cluster("--nodes 1")

    def bodies(table):
        return {row["id"]: row["body"][0] for row in c.rows(table, "?where=id.gt.0")}

    def await_changes(count):
        assert wait_until(lambda: all(len(c.rows(table, "?after=0&where=id.gt.0&columns=id")) >= count for table in TABLES), 120)

    def write_on(_):
        while c.append("busy", [{"id": 0}]).json().get("version", 0) < 20_100:
            pass

    with Postgres() as source:
        for table in TABLES:
            source.sql(f"""create table {table} (id bigint primary key, body text); alter table {table} alter body set storage external;
                           insert into {table} values (1, repeat('A', 9000))""")
            mirror(c, table, "body:string")
        source.send_whole_rows()
        worker = connect(c, worker=["offset.flush.interval.ms=60000"])
        await_changes(1)
        source.sql("update control set id = id; update busy set id = id")
        await_changes(2)
        worker.terminate()  # It saves its place.
        worker.wait()
        worker = subprocess.Popen(worker.args, stderr=subprocess.DEVNULL)
        for table in TABLES:
            source.sql(f"update {table} set id = 2; insert into {table} values (1, repeat('B', 9000))")
        assert wait_until(lambda: all(bodies(table) == RIGHT for table in TABLES), 120)
        worker.kill()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(write_on, range(4)))
        before = len(c.rows("control", "?after=0"))
        subprocess.Popen(worker.args, stderr=subprocess.DEVNULL)
        await_changes(before + 3)
    assert bodies("control") == RIGHT
    got = bodies("busy")
    expect(got == RIGHT, "after the replay, row 2 has the large value of row 1" if got == {1: "B", 2: "B"} else got)


main(case)
