"""Promises 2 and 3. Readers don't wait for a foreseen checkpoint's stamp. The node then crashes, and the catalog is restored from the store.
Every version that was read must have the same rows afterwards, and no new write may get its number."""
from _durability_parts import must, start, tool
from _earlier_root import ForgottenCheckpoint
from harness import main


def case():
    forgotten = ForgottenCheckpoint()
    must(tool(forgotten.cluster, "restore", "--overwrite", catalog=forgotten.etcd.url))
    start(forgotten.cluster)
    return forgotten.check()


main(case)
