# fails: an update of another column has changed 1500 dates into
# needs: kafka
"""docs/reference/kafka.md: "If an update leaves a large value alone, Debezium sends a placeholder, which is never stored.
The node replaces it with the key's last value".

For a large date[] Debezium sends the placeholder of an array of numbers. A node makes dates of those numbers before it looks
for placeholders. So an update of another column replaces the list with 28 days of April 1970, and nothing is rejected.
This uses Postgres and Debezium themselves, with their default settings."""
from _specs_debezium import Postgres, connect, mirror
from _specs_registry import errors
from harness import Cluster, expect, main, wait_until

DAY = "(random() * 9000)::int"
TABLES = {"control": ("int[]", "list<int>", DAY), "routes": ("date[]", "list<date>", f"'2027-01-01'::date + {DAY}")}


def case():
    c = Cluster("--nodes 1")
    with Postgres() as source:
        for table, (there, here, day) in TABLES.items():
            source.sql(f"create table {table} (id bigint primary key, n int, days {there});"
                       f"insert into {table} values (1, 0, array(select {day} from generate_series(1, 1500)))")
            mirror(c, table, "n:int", f"days:{here}")
        connect(c)
        assert wait_until(lambda: all(map(c.rows, TABLES)), 90)
        before = {table: c.rows(table)[0]["days"] for table in TABLES}
        assert all(len(days) == 1500 for days in before.values())
        source.sql("update control set n = 1; update routes set n = 1")
        assert wait_until(lambda: all(c.rows(table)[0]["n"] == 1 or errors(c, table) for table in TABLES), 60)
    assert c.rows("control") == [{"id": 1, "n": 1, "days": before["control"]}]
    days = c.rows("routes")[0]["days"]
    expect(days == before["routes"], f"an update of another column has changed 1500 dates into {len(days)}: {days[:4]}")


main(case)
