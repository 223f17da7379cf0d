# takes: 56
"""P52, P45: a dropped table can be brought back for minutes here, and deleted rows can be read for a period of erasure, which is over half a minute.
The operator lengthens --epoch-length as documented, and leaves --erase-within alone. The short epochs that have passed must not count at the new length."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2", epoch_length="100ms", erase_within="10m")
    for table in ("scans", "parcels"):
        c.create(table)
        c.append(table, [{"id": 1}, {"id": 2}]).ok()
    before = c.call("DELETE", "/v1/tables/parcels/rows?where=id.eq.1").ok().json()["version"] - 1
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/scans").status in (204, 404), 20)
    dropped = time.monotonic()
    time.sleep(35)
    stop(c)
    start(c, "5s")
    time.sleep(15)
    earlier, undropped = c.call("GET", f"/v1/tables/parcels/rows?version={before}"), c.call("POST", "/v1/tables/scans/undrop", {})
    expect(undropped.status == 200 and len(earlier.lines()) == 2,
           f"{time.monotonic() - dropped:.0f} s after the drop and the delete, undrop gets {undropped.text}, and the earlier version of two rows reads {earlier.text}")


main(case)
