# takes: 60
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. With Postgres's default replica identity, an update of the key sends null for a large float8[], and the node stored that.
It may keep the array, or stop Connect. In a column that is NOT NULL, "before" then has a zero or the default, and no null.
The control has REPLICA IDENTITY FULL, and also a row without an array. This needs Debian's postgresql and .venv-connect."""
from _specs_debezium import Postgres, connect, has_stopped, log_of, mirror, only
from harness import Cluster, expect, main, wait_until

REQUIRED = {"int": ("1", "int"), "int default 7": ("1", "int"), "float8": ("1", "double"), "bool": ("true", "boolean"), "text": ("'a'", "string"), "char(3) default 'abc'": ("'a'", "string"),
            "numeric(5, 2)": ("1", "double"), "numeric": ("1", "double"), "date": ("now()", "date"), "timestamp default now()": ("now()", "timestamp"), "timestamptz": ("now()", "timestamptz"),
            "timestamptz default now()": ("now()", "timestamptz"), "uuid": ("gen_random_uuid()", "string"), "jsonb": ("'[1]'", "string"), "bytea": ("'a'", "binary"), "int[]": ("'{1}'", "list<int>")}
TABLES = {"control": {"int": ("1", "int")}, "plain": {}, "strict": REQUIRED}


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        for table, more in TABLES.items():
            source.sql(f"create table {table} (id bigint primary key, xs float8[] {''.join(f', c{i} {kind} not null' for i, kind in enumerate(more))});"
                       f"insert into {table} select 1, array_agg(sin(g)) {''.join(', ' + value for value, _ in more.values())} from generate_series(1, 2000) g")
            mirror(c, table, "xs:list<double>", *(f"c{i}:{kind}" for i, (_, kind) in enumerate(more.values())))
        source.sql("alter table control replica identity full; insert into control values (2, null, 1); create publication dbz_publication for all tables")
        workers = {table: connect(c, source=[only(table), f"slot.name={table}"]) for table in TABLES}
        assert wait_until(lambda: all(map(c.rows, TABLES)), 120), c.call("GET", "/v1/status").json()["refusals"]

        def lengths(table):
            return {row["id"]: len(row["xs"] or []) for row in c.rows(table)}

        def after_move(table):
            source.sql(f"update {table} set id = id + 10")
            assert wait_until(lambda: min(lengths(table), default=0) > 10 and len(lengths(table)) == 1 + (table == "control") or has_stopped(workers[table], "REPLICA IDENTITY FULL"), 60)
            return lengths(table)

        expect(after_move("control") == {11: 2000, 12: 0}, f"with whole rows, the table has {lengths('control')}: {log_of(workers['control'])[:400]}")
        got = {table: after_move(table) for table in ("plain", "strict")}
    expect(all(list(one.values()) == [2000] for one in got.values()), f"after an update of the key, the arrays have the lengths {got}")


main(case)
