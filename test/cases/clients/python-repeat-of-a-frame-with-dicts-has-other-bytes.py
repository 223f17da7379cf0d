# needs: python
"""docs/guarantees.md: "A repeat lands in only one table, even if the table's name has passed to another", and append(table, same_rows, **error.name)
settles an unknown outcome. The client spells a pandas column of dicts as text if the name's present table has a json column for it, and else as a struct.
A node knows a repeat by its bytes. So after an alteration, a frame that has landed is refused as if it had not, or lands again in the name's next table.

The controls alter nothing, or give the same rows as dicts."""
import pandas
import turntable
from _clients_proxy import DelayingProxy
from harness import Cluster, expect, main

ROWS = [{"id": 1, "extra": {"grams": 7}}]


def case():
    c = Cluster("--nodes 1")
    db, proxy = turntable.Client(c.url(), c.token), DelayingProxy(c.url())

    def settle(table, rows, alter):
        db.create_table(table, {"id": "long", "extra": "json"})
        proxy.to_hold = 100
        try:
            turntable.Client(proxy.url, c.token, retry_for=2, try_timeout=2).append(table, rows)
            raise AssertionError("the write was answered")
        except turntable.OutcomeUnknown as error:
            name = error.name
        assert proxy.deliver()[0] == 200 and len(c.rows(table)) == 1
        alter(table)
        try:
            return None if db.append(table, rows, **name).duplicate else f"landed again: {c.rows(table)} beside {c.rows(table + '_old')}"
        except (turntable.Refused, ValueError) as refusal:
            return f"refused: {refusal}"

    def rename(table):
        db.rename_table(table, table + "_old")

    def migrate(table):
        rename(table)
        db.create_table(table, {"id": "long", "extra": "struct<grams:long>"})

    changes = {"migrated": migrate, "renamed": rename, "narrowed": lambda table: db.drop_column(table, "extra")}
    assert not settle("unaltered", pandas.DataFrame(ROWS), lambda _: None)
    assert not any(settle(f"dicts_{table}", ROWS, alter) for table, alter in changes.items())
    got = {table: settle(table, pandas.DataFrame(ROWS), alter) for table, alter in changes.items()}
    expect(not any(got.values()), f"the repeat of a landed frame with dicts was not recognized: {got}")


main(case)
