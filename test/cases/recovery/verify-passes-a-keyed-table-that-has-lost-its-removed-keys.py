# fails: is lost, but verify exits with
"""docs/recovery.md: "`verify` reads the whole table straight from the catalog and the store ... It names each version or object that is wrong, and then exits with 1."

The store loses the object with the digests of a keyed table's removed keys. verify calls the table sound, although restore names that loss."""
from _durability_parts import SHORT, lose, must, stop, tool
from _operator_parts import remove_half
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1", epoch_length=SHORT)
    digests = remove_half(c, "parcels")
    stop(c)
    must(tool(c, "verify"))
    lose(c, digests)
    checked = tool(c, "verify")
    assert digests in tool(c, "restore", "--overwrite").said, "the table does not need the object"
    expect(checked.returncode == 1 and digests in checked.said, f"{digests} is lost, but verify exits with {checked.returncode}: {checked.said}")


main(case)
