# fails: keys, and verify exits with
"""docs/tables.md: "A keyed table shows one row for each key." docs/recovery.md: `verify` "names each version or object that is wrong".

The store loses a list of a keyed table's removed rows, and `restore --accept-loss` gives it up while the table is dropped. After the undrop, every
key that had been replaced has two rows, for good, and `verify` passes. The control is the same loss in a table that is not dropped."""
from _durability_parts import SHORT
from _operator_parts import KEYS, lose_lists_and_restore, replace_a_third
from harness import Cluster, expect, main, wait_until


def play(drop):
    c = Cluster("--nodes 1", epoch_length=SHORT)
    replace_a_third(c, "t")
    assert not drop or c.call("DELETE", "/v1/tables/t").ok()
    lose_lists_and_restore(c)
    assert not drop or c.call("POST", "/v1/tables/t/undrop", {}).ok()
    wait_until(lambda: len(c.rows("t")) == KEYS, 8, 1)
    result = len(c.rows("t")), c.cli("verify").returncode
    c.down()
    return result


def case():
    assert play(drop=False) == (KEYS, 0)
    rows, status = play(drop=True)
    expect(rows == KEYS, f"a read gives {rows} rows for {KEYS} keys, and verify exits with {status}")


main(case)
