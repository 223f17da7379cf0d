"""docs/reference/stores.md: in the bundled store "a damaged object is an error with the code ObjectDamaged". Data that was confirmed as saved is never lost.
Sixteen objects are acknowledged at once. The store rests for two seconds and is killed, and one bit of the last but two flips. The store takes that for a torn write.
It cuts that object and the sound ones behind it off its log, keeps no copy, and answers 404 for them. The control has one later object."""
import concurrent.futures
import os
import time

from _durability_parts import await_store, flip, put, s3, stop
from harness import Cluster, expect, main


def lost_after_damage(cluster, prefix, later):
    """Returns the objects that the store denies, and of which it has kept nothing."""
    time.sleep(3)  # until the store has finished with the node's deletes
    bodies = {f"{prefix}-{n}": os.urandom(2000) for n in range(16)}
    cluster.pause("store")
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        puts = [pool.submit(put, cluster, *item) for item in bodies.items()]
        time.sleep(0.5)
        cluster.resume("store")
    assert not any(done.result() for done in puts)
    if later:
        put(cluster, f"{prefix}-later", b"x")
    time.sleep(2)
    cluster.kill("store")
    log = max((cluster.directory / "store/log").iterdir())
    flip(log, sorted(map(log.read_bytes().index, bodies.values()))[-3] + 1500)
    cluster.start("store")
    if not await_store(cluster):
        return []
    disk = b"".join(path.read_bytes() for path in (cluster.directory / "store").rglob("*") if path.is_file())
    return [key for key, body in bodies.items() if s3(cluster, "GET", f"/turntable/{key}")[0] == 404 and body[:1000] not in disk]


def case():
    cluster = Cluster("--nodes 1")
    stop(cluster)
    assert not lost_after_damage(cluster, "control", later=True)
    for attempt in range(3):  # The last batch may be shorter.
        lost = lost_after_damage(cluster, f"object-{attempt}", later=False)
        expect(not lost, f"one bit of one acknowledged object flipped. The store answers 404 for {len(lost)}, and their bytes are no longer on its disk: {lost}")


main(case)
