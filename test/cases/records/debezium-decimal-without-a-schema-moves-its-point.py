# fails: every price at the source is 12\.5, and the tables have
# needs: kafka
"""docs/kafka.md: "A value is stored as it was sent, or its record becomes a reject." docs/reference/values.md: "Anything that would have to be guessed is refused."

Without Connect's JSON schema, an event has a decimal's digits but not its scale. A node takes the column's scale, and no page says that the two must be equal.
So a price is stored a hundred times too small if the column has more decimals than the source's, and ten times too large once the source has gained one.
This uses Postgres and Debezium themselves."""
import os
from decimal import Decimal

from _specs_debezium import Postgres, connect, mirror
from _specs_registry import errors
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    prices = lambda table: [Decimal(row["price"]) for row in c.rows(table)]
    with Postgres() as source:
        for table, column in ("roomy", "decimal(18,4)"), ("altered", "decimal(12,2)"):
            source.sql(f"create table {table} (id bigint primary key, price numeric(12,2)); insert into {table} values (1, 12.5)")
            mirror(c, table, f"price:{column}")
        connect(c, worker=[] if os.environ.get("CONTROL") else ["key.converter.schemas.enable=false", "value.converter.schemas.enable=false"])
        assert wait_until(lambda: all(c.rows(table) or errors(c, table) for table in ("roomy", "altered")), 90)
        source.sql("alter table altered alter price type numeric(12,3); insert into altered values (2, 12.5)")
        assert wait_until(lambda: len(c.rows("altered") + errors(c, "altered")) >= 2, 60)
    stored = {table: list(map(str, prices(table))) for table in ("roomy", "altered")}
    expect(set(prices("roomy") + prices("altered")) <= {Decimal("12.5")}, f"every price at the source is 12.5, and the tables have {stored}")


main(case)
