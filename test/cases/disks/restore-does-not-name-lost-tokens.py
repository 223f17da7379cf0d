"""docs/operating.md: tokens and empty namespaces that were made after the backup are gone, and `restore` names them.
One of each is made before the backup, one after it, and one is made and removed again. Then the catalog is lost and restored."""
from _durability_parts import *
from harness import *

NAMESPACES = "/iceberg/rw/v1/namespaces"


def case():
    c = Cluster("--nodes 1")

    def make(name):
        c.new_token(name + "_token", "read")
        c.call("POST", NAMESPACES, {"namespace": [name + "_space"]}).ok()
    make("saved")
    must(tool(c, "backup", "b"))
    make("later")
    make("removed")
    c.call("DELETE", "/v1/tokens/removed_token").ok()
    c.call("DELETE", NAMESPACES + "/removed_space").ok()
    stop(c)
    lose_catalog(c)
    said = must(restore_anyway(c, "b")).said
    named = [name + kind for name in ("saved", "later", "removed") for kind in ("_token", "_space") if name + kind in said]
    expect(named == ["later_token", "later_space"], f"restore named {named}")


main(case)
