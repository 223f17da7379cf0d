# takes: 140
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. Connect is restarted in mid-snapshot. Its second snapshot finds the slot there, and so sees later commits too.
A row's key is updated before its table is read. The snapshot brings the new key with its large value, but the stream's move finds no old row, and is a reject.
That reject then hides the stored value, so every later update of the row is a reject too. CONTROL=1 has no restart. This needs Debian's postgresql and .venv-connect."""
import os
import time

from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")

    def rows():
        return {row["id"]: (row["views"], len(row["body"])) for row in c.rows("notes")}

    def version():
        return c.call("GET", "/v1/tables/customers").ok().json()["version"]

    def rejects():
        return c.call("GET", "/v1/tables/notes/rejects").ok().lines()

    with Postgres() as source:
        source.sql("""create table customers (id bigint primary key); insert into customers select generate_series(1, 60000);
                      create table notes (id bigint primary key, views int, body text); alter table notes alter body set storage external; insert into notes values (1, 0, repeat('a', 3000))""")
        mirror(c, "customers")
        mirror(c, "notes", "views:int", "body:string")
        source.send_whole_rows()
        debezium = connect(c)
        assert wait_until(version, 120)
        if not os.environ.get("CONTROL"):
            debezium.kill()
            time.sleep(3)
            before = version()
            connect(c)
            assert wait_until(lambda: version() > before, 120)
        assert not rows()
        source.sql("update notes set id = 2")
        source.sql("update notes set views = 7")
        assert wait_until(rows, 120)
        source.sql("update notes set views = 8")
        assert wait_until(lambda: rows() == {2: (8, 3000)} or len(rejects()) >= 2, 120)
        wait_until(lambda: rows() == {2: (8, 3000)}, 10)
    expect(rows() == {2: (8, 3000)}, f"the source has views = 8, and the table has {rows()} and {len(rejects())} rejects")


main(case)
