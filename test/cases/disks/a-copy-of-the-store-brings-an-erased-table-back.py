"""P88: a restore brings back no erased table without saying so. The store is lost and a copy is put back, as docs/recovery.md says.
The catalog is sound, and no longer has a table of the copy, which has since been dropped and erased."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 2", epoch_length="200ms", erase_within="24s")
    c.create("customers")
    write(c, "customers", 1)
    await_checkpoint(c, "customers")
    copy = add_copy(c, "copy", 6000)
    assert wait_until(lambda: c.call("DELETE", "/v1/tables/customers").status in (204, 404), 20)
    assert wait_until(lambda: any("erased a dropped table" in c.log(node) for node in c.nodes), 120)
    stop(c)
    if (done := tool(c, "restore", "--overwrite", store=copy)).returncode:
        expect("customers" in done.said and "--accept-loss" in done.said, f"the refusal does not name the table: {done.said}")
        return "the restore was refused"
    set_flag(c, "--store", copy)
    start(c)
    expect(ids(c, "customers") is None, f"the erased table has {ids(c, 'customers')}, and restore said: {done.said}")


main(case)
