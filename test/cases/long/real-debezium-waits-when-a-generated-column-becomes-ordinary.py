"""docs/kafka.md: Debezium keeps a keyed table equal to its source. Postgres logs no generated column, so after DROP EXPRESSION a field appears in front of others.
A node takes that for a name that has passed to another column, and the events wait, even after a restart of Connect.
This needs Debian's postgresql and .venv-connect. With CONTROL=1 the generated column is the last."""
import os

from _specs_debezium import Postgres, connect, mirror
from harness import Cluster, expect, main, wait_until


def case():
    c, columns = Cluster("--nodes 1"), ["twice bigint generated always as (id * 2) stored", "n int"]
    with Postgres() as source:
        source.sql(f"create table sums (id bigint primary key, {', '.join(columns[::-1] if os.environ.get('CONTROL') else columns)}); insert into sums (id) values (1)")
        source.send_whole_rows()
        mirror(c, "sums", "twice:long", "n:int")
        connect(c)
        assert wait_until(lambda: c.rows("sums"), 120, 0.5)
        source.sql("insert into sums (id) values (2); alter table sums alter twice drop expression; insert into sums (id) values (3)")
        expect(wait_until(lambda: len(c.rows("sums")) == 3, 40, 0.5), f"the events wait: {c.call('GET', '/v1/status').json()['refusals']}")


main(case)
