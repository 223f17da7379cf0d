"""P52, P45: a cluster of 08d015a is stopped, and started on this build with a longer --epoch-length, but without --change-settings.
That release stored no settings, so the change can't be seen. The short epochs that have passed must not count at the new length."""
from _durability_parts import *
from _known_builds import THIS, build
from harness import *


def case():
    build("08d015a")
    c = Cluster("--nodes 2", epoch_length="100ms", erase_within="10m")
    for table in ("scans", "parcels"):
        c.create(table)
        c.append(table, [{"id": 1}, {"id": 2}]).ok()
    before = c.call("DELETE", "/v1/tables/parcels/rows?where=id.eq.1").ok().json()["version"] - 1
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/scans").status in (204, 404), 20)
    dropped = time.monotonic()
    time.sleep(40)
    stop(c)
    for name in c.nodes:
        c.parts[name]["argv"][0] = THIS
        c.parts[name]["env"] += ["TURNTABLE_EPOCH_LENGTH=5s"]
    start(c)
    time.sleep(15)
    earlier, undropped = c.call("GET", f"/v1/tables/parcels/rows?version={before}"), c.call("POST", "/v1/tables/scans/undrop", {})
    expect(undropped.status == 200 and len(earlier.lines()) == 2,
           f"{time.monotonic() - dropped:.0f} s after the drop and the delete, undrop gets {undropped.text}, and the earlier version of two rows reads {earlier.text}")


main(case)
