# takes: 40
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. Each round is one transaction with changes of rows, a random migration and more changes.
The operator repeats the migration once the events wait, or have landed. In the end the primary key gains a column, and Connect must stop with the table unchanged.
SEED=N gives another series. This needs Debian's postgresql and .venv-connect."""
import itertools
import json
import os
import random

from _specs_debezium import Postgres, connect, expect_stop, log_of, mirror
from harness import Cluster, expect, main, wait_until

KINDS = "add", "drop", "rename", "widen", "reuse", "swap", "replace", "rename_key"
chance, numbers = random.Random(int(os.environ.get("SEED", "1"))), itertools.count(100)


class Shape:
    """The source's columns, in their order. Each migration returns its statements and the operator's commands."""

    def __init__(self):
        self.key, self.columns = "id", dict.fromkeys("abcd", "int")

    def pick(self):
        return chance.choice(list(self.columns))

    def add(self, name=None):
        name = name or f"c{next(numbers)}"
        self.columns[name] = "int"
        return [(f"add {name} int", f"add-column orders {name}:int")]

    def drop(self, name=None):
        del self.columns[name := name or self.pick()]
        return [(f"drop {name}", f"drop-column orders {name} --yes --keep-copies")]

    def rename(self, old=None, new=None):
        old, new = old or self.pick(), new or f"c{next(numbers)}"
        self.columns = {new if name == old else name: kind for name, kind in self.columns.items()}
        return [(f"rename {old} to {new}", f"rename-column orders {old} {new}")]

    def widen(self):
        name = chance.choice([name for name, kind in self.columns.items() if kind == "int"])
        self.columns[name] = "bigint"
        return [(f"alter {name} type bigint", f"widen-column orders {name} long")]

    def reuse(self):
        name = self.pick()
        return self.rename(name) + self.add(name)

    def swap(self):
        (one, other), aside = chance.sample(list(self.columns), 2), f"c{next(numbers)}"
        return self.rename(one, aside) + self.rename(other, one) + self.rename(aside, other)

    def replace(self):
        name = chance.choice(list(self.columns)[:-1])  # No event shows it for the last one.
        return self.drop(name) + self.add(name)

    def rename_key(self):
        old, self.key = self.key, f"k{next(numbers)}"
        return [(f"rename {old} to {self.key}", f"rename-column orders {old} {self.key}")]

    def changes(self):
        def value(name):
            return next(numbers) + (1 << 40 if self.columns[name] == "bigint" else 0)

        def some_row():
            return f"{self.key} = (select {self.key} from orders order by md5({self.key}::text || {next(numbers)}) limit 1)"
        name, passing = self.pick(), next(numbers)
        return [f"update orders set {name} = {value(name)} where {some_row()}", f"update orders set {self.key} = {next(numbers)} where {some_row()}",
                f"delete from orders where {some_row()}", f"insert into orders values ({passing})", f"delete from orders where {self.key} = {passing}",
                *(f"insert into orders values ({next(numbers)}, {', '.join(str(value(name)) for name in self.columns)})" for _ in range(2))]


def case():
    c, shape = Cluster("--nodes 1"), Shape()

    def waits():
        lines = c.call("GET", "/metrics").ok().text.splitlines()
        return sum(float(line.split()[1]) for line in lines if line.startswith('turntable_kafka_batches_total{code="NOT_ENOUGH_REPLICAS"'))

    def expect_copy(after, seconds=60):
        wanted = json.loads(source.sql(f"select json_agg(t order by {shape.key}) from orders t"))

        def got():
            return sorted(c.rows("orders"), key=lambda row: row[shape.key])
        expect(wait_until(lambda: got() == wanted, seconds), f"after {after}, the table has {[row for row in got() if row not in wanted]}, and Postgres "
               f"{[row for row in wanted if row not in got()]}: {c.call('GET', '/v1/status').json()['refusals']} {log_of(worker)[:400]}")
        return wanted

    def play(kind):
        before, waited, key = shape.changes(), waits(), shape.key
        steps = getattr(shape, kind)()
        print(*(statement for statement, _ in steps), sep=", ")
        after, last = shape.changes(), next(numbers)
        source.sql(";".join([*before, *(f"alter table orders {statement}" for statement, _ in steps), *after, f"insert into orders values ({last})"]))
        assert wait_until(lambda: waits() > waited or c.rows("orders", f"?where={key}.eq.{last}"), 60), log_of(worker)[:400]
        for _, command in steps:
            assert (done := c.cli(*command.split())).returncode == 0, done.stderr
        return expect_copy(steps)

    with Postgres() as source:
        source.sql("create table orders (id bigint primary key, a int, b int, c int, d int); insert into orders select n, n, 2 * n, 3 * n, 4 * n from generate_series(1, 9) n")
        source.send_whole_rows()
        mirror(c, "orders", *(f"{name}:int" for name in shape.columns))
        worker = connect(c)
        expect_copy("the snapshot", 120)
        for _ in range(3):
            for kind in chance.sample(KINDS, len(KINDS)):
                wanted = play(kind)
        name = shape.pick()
        source.sql(f"begin; alter table orders drop constraint orders_pkey; update orders set {name} = 0; alter table orders add primary key ({shape.key}, {name});"
                   f"insert into orders ({shape.key}, {name}) select {shape.key}, 1 from orders; commit")
        expect_stop(worker, "copy the source anew")
    expect(sorted(c.rows("orders"), key=lambda row: row[shape.key]) == wanted, "the refused events have changed the table")


main(case)
