"""docs/reference/iceberg.md, of an outside catalog: "The entry follows each publication and rename", and "A failure is logged, tried again, and counted".
A published table `live` is renamed away, and another takes its name. The first table's round looks `live` up in order to drop it, and that one
answer is slow. The second table is registered under the name meanwhile, and the first round then drops that entry.
It must be there. It is missing until the next publication, which is an hour away."""
# ruff: noqa: B023 - a function made in a loop is used in that round
from _engines_outside import *
from harness import *


def case():
    outside = Outside()
    cluster = Cluster(epoch_length="1s", publish_catalog=outside.url)
    patch = lambda table, **change: cluster.call("PATCH", f"/v1/tables/{table}", change).ok().json()

    def is_followed(live, slow):
        for table in (live, f"{live}_next"):
            cluster.create(table)
            cluster.append(table, [{"id": 1}]).ok()
            patch(table, publish={"every": "1h", "keep": "7d"})
            assert wait_until(lambda: table in outside.entries, 20)
        if slow:
            outside.on_load[live] = lambda _: time.sleep(2)
        patch(live, name=f"{live}_old")
        location = patch(f"{live}_next", name=live)["publish"]["location"]
        assert wait_until(lambda: f"{live}_old" in outside.entries, 20)
        return wait_until(lambda: outside.entries.get(live, "").startswith(location), 15)

    assert is_followed("control", slow=False)
    expect(is_followed("live", slow=True), f"15 epochs after the swap the outside catalog has {sorted(outside.entries)}, and no table live")


main(case)
