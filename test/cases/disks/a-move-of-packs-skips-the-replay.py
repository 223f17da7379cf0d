"""Promise 1. All nodes crash, and the catalog comes back from a snapshot that nothing in the store shows to be old. The packs are moved before any node starts.
The move closes the epochs of the last packs, so no later replay could land the acknowledged writes in them."""
from _durability_parts import add_part, must, set_flag, tool
from _unstamped import Unstamped
from harness import main


def case() -> None:
    writes = Unstamped()
    c = writes.cluster
    assert writes.etcd
    c.kill(*c.nodes)
    writes.go_back()
    stores = [add_part(c, f"packs-{i}", "store", 9000 + i) for i in range(3)]
    must(tool(c, "pack-stores", "move", *stores, catalog=writes.etcd.url))
    set_flag(c, "--pack-stores", ",".join(stores))
    c.start(*c.nodes)
    writes.check("after the move")
    writes.carry_on()


main(case)
