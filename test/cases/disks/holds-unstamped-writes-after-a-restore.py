"""Promise 1. All nodes crash and the catalog is lost, before the version log has the last writes. A restore must give each back in its version."""
from _durability_parts import lose_catalog, restore_anyway
from _unstamped import Unstamped
from harness import expect, main


def case() -> None:
    writes = Unstamped(stock=False)
    c = writes.cluster
    c.kill(*c.nodes)
    lose_catalog(c)
    writes.mend_store()
    done = restore_anyway(c)
    expect(done.returncode == 0, f"the restore fails: {done.said[-300:]}")
    c.start(*c.nodes)
    writes.check("after the restore")
    writes.carry_on()


main(case)
