# takes: 90
# seconds: 400
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. Its first snapshot of a partitioned table of 3,000 rows, with the manual's settings, on a store that takes DELAY s for a request.
If a request's batches land one after another, the request outlasts Connect's 30 s, and the snapshot all but stops. CONTROL=1 has the same rows in a table without partitions.
This needs Debian's postgresql and .venv-connect."""
import os
import time

from _specs_debezium import Postgres, connect, mirror, only
from _store_proxy import Proxy
from harness import Cluster, expect, main, wait_until

ROWS, PARTS, DELAY, CONTROL = 3000, int(os.environ.get("PARTS", "4")), float(os.environ.get("DELAY", "0.6")), os.environ.get("CONTROL")


def case():
    c = Cluster("--nodes 1")
    store = Proxy(c)
    with Postgres() as source:
        source.sql(f"create table orders (id bigint primary key, state text) {'' if CONTROL else 'partition by hash (id)'};"
                   + "".join(f"create table orders_{n} partition of orders for values with (modulus {PARTS}, remainder {n});" for n in range(0 if CONTROL else PARTS))
                   + f"insert into orders select generate_series(1, {ROWS}), 'new'")
        mirror(c, "orders", "state:string")
        store.on_request = lambda _: time.sleep(DELAY)
        source.send_whole_rows()
        connect(c, source=[only("orders")])

        def events():
            return len(c.rows("orders", "?after=0&columns=id"))
        assert wait_until(events, 100, 0.5)
        began, wanted, counts = time.time(), ROWS, [0]
        while time.time() - began < 200 and counts[-1] < wanted:
            time.sleep(10)
            counts.append(events())
    outcome = f"after {time.time() - began:.0f} s {counts[-1]} of {wanted} events have landed. Every 10 s: {counts}"
    expect(counts[-1] >= wanted, outcome)
    return outcome


main(case)
