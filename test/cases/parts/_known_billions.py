"""Tables of billions of rows, which are cheap because each is one bit."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import io

import numpy
import pyarrow
from harness import wait_until

ROWS = 4_000_000


def fill(cluster, table, millions, node=0):
    """Every other row has odd=true."""
    cluster.create(table, odd="boolean")
    rows = pyarrow.table({"odd": numpy.arange(ROWS) % 2 == 1})
    with pyarrow.ipc.new_stream(body := io.BytesIO(), rows.schema) as writer:
        writer.write_table(rows)
    for n in range(millions * 1_000_000 // ROWS):
        assert wait_until(lambda: cluster.append(table, body.getvalue(), key=f"{n}", headers={"Content-Type": "application/vnd.apache.arrow.stream"}, node=node).status == 200, 60)
