"""O13, O17: "Revoked tokens stay revoked", and a restore names all that it would lose or undo.

The store and the catalog are lost, and the operator goes on from a copy of the store. The restore knows that the copy is old, and says that "writes and deletes" are missing.
It says nothing of tokens, nor does "After a restore", and a token that was revoked after the copy works again. A gap in the settings log, which hides no more,
makes it leave out every earlier token. With CONTROL=1 the copy is taken after the revocation."""
import os
import time

from _durability_parts import (
    await_store,
    copy_disk,
    lose_catalog,
    must,
    restore_anyway,
    start,
    swap_disk,
    write,
)
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("scans")
    write(c, "scans", 0)
    token = c.new_token("leaked", "admin")
    if os.environ.get("CONTROL"):
        c.call("DELETE", "/v1/tokens/leaked").ok()
    time.sleep(3)
    copy_disk(c, "store", "nightly")
    if not os.environ.get("CONTROL"):
        c.call("DELETE", "/v1/tokens/leaked").ok()
    time.sleep(12)
    failed = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    c.kill(*c.nodes)
    swap_disk(c, "store", "lost", "nightly")
    assert await_store(c)
    lose_catalog(c)

    said = must(restore_anyway(c, "--failed-at", failed)).said
    start(c)
    status = c.call("GET", "/v1/tables/scans/rows", token=token).status
    expect(status == 401, f"the revoked admin token gets {status}. The restore has {'spoken' if 'token' in said else 'said nothing'} of tokens")


main(case)
