# takes: 60
"""docs/reference/mirror.md: "a table that is damaged in the first region stays as it was while the others go on".

One table has lost a data file, and goes on taking writes. The link to the copy is slow, so that table has had another checkpoint by the end of each round.
The mirror then thinks that garbage collection has taken the file, and never stores a cut again. With CONTROL=1 that table takes no more writes."""
import itertools
import os
import threading
import time
import types

from _durability_parts import Proxy, add_part, await_checkpoint, keys, lose, write
from _regions import add_mirror, await_copy_of, head, seconds
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="250ms")
    add_part(c, "copy", "store", 9100)
    delay = 0.0

    def carry(request) -> None:
        time.sleep(delay if request.path.endswith(".bundle") else 0)

    far = Proxy(types.SimpleNamespace(parts={"store": c.parts["copy"]}, info=c.info, nodes=[]), before=carry).url
    for table in "damaged", "sound":
        c.create(table)
    add_mirror(c, "mirror", far)
    await_copy_of(c, time.time())
    c.pause("mirror")
    write(c, "damaged", 0, pad=800_000)
    await_checkpoint(c, "damaged")
    lose(c, keys(c, "tables/1/data/")[0])

    def keep_writing() -> None:
        for n in itertools.count(1):
            for table in ["sound"] if os.environ.get("CONTROL") else ["sound", "damaged"]:
                c.append(table, [{"id": n, "val": "x"}])
            time.sleep(0.05)

    threading.Thread(target=keep_writing, daemon=True).start()
    delay = 3
    time.sleep(1)
    written = time.time()
    c.resume("mirror")
    moved = wait_until(lambda: seconds(head(c)["began"]) > written + 5, 45)
    expect(moved, f"the sound table is not copied any more: {c.log('mirror')[-400:]}")


main(case)
