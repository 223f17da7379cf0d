# takes: 40
"""docs/kafka.md: Debezium keeps a keyed table equal to its source, and `--evolve` makes the table fit the events.

The topic adds a timestamp column and a double column, and the source then stores 'infinity' and NaN. No alteration makes those columns take them,
so the events wait for ever. This needs Debian's postgresql and .venv-connect. With CONTROL=1 the values are finite."""
import os

from _specs_debezium import Postgres, connect
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    for words in "create rates id:long:required --key id", "topic set shop.public.rates rates --envelope debezium --evolve":
        c.cli(*words.split()).check_returncode()
    finite = "'2027-01-05 08:00Z', '2027-01-05', 1.5, '{2.5}'"
    odd = finite if os.environ.get("CONTROL") else "'infinity', 'infinity', 'NaN', '{2.5,-Infinity}'"
    with Postgres() as source:
        source.sql(f"create table rates (id bigint primary key, until timestamptz, day date, rate float8, steps real[]); insert into rates values (1, {finite})")
        source.send_whole_rows()
        connect(c)
        assert wait_until(lambda: c.rows("rates"), 120, 0.5)
        source.sql(f"insert into rates values (2, {odd}), (3, {finite})")
        expect(wait_until(lambda: len(c.rows("rates")) == 3, 60, 0.5), f"the events wait: {c.call('GET', '/v1/status').json()['refusals']}")
    rows = {row.pop("id"): row for row in c.rows("rates")}
    expect(rows[1] == rows[3] and rows[3]["rate"] == 1.5, f"the finite rows are {rows}")
    if odd != finite:
        rescued = rows[2].pop("_rescued")
        expect(rescued.pop("day") and rescued == {"until": "infinity", "rate": "NaN", "steps": [2.5, "-Infinity"]} and not any(rows[2].values()), f"the row is {rows[2]}, with {rescued}")


main(case)
