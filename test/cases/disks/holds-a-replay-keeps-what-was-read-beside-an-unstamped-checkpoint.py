"""Promises 2 and 3. Readers don't wait for a foreseen checkpoint's stamp. The node then crashes, and the catalog goes back to before that checkpoint.
After the replay, every version that was read must have the same rows, and no new write may get its number."""
from _durability_parts import start
from _earlier_root import ForgottenCheckpoint
from harness import main


def case():
    forgotten = ForgottenCheckpoint()
    start(forgotten.cluster)
    return forgotten.check()


main(case)
