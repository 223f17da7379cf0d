"""docs/kafka.md: Debezium keeps a keyed table equal to its source. One row of a COPY does not fit its column. That stopped Connect between two rows with the same position in Postgres's log,
and when it was restarted, it skipped the rest of those. So Connect must go on without a restart. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, expect_equal, is_waiting, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        source.sql("create table accounts (id bigint primary key, cents bigint); insert into accounts values (0, 1)")
        source.send_whole_rows()
        mirror(c, "accounts", "cents:int")
        connect(c)
        expect_equal(c, source, "accounts")
        source.sql(f"copy (select n, case n when 1500 then 3000000000 else 1 end from generate_series(1, 2000) n) to '{source.directory}/rows'")
        source.sql(f"copy accounts from '{source.directory}/rows'")
        expect(wait_until(lambda: is_waiting(c, '"cents"'), 60), "the status page does not say what to change")
        expect(not wait_until(lambda: c.rows("accounts", "?where=id.ge.1500"), 3), "rows have passed the one that does not fit")
        assert c.cli("widen-column", "accounts", "cents", "long").returncode == 0
        expect_equal(c, source, "accounts")


main(case)
