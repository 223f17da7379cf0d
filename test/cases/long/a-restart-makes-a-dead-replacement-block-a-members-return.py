# fails: has not come back
# takes: 70
"""docs/recovery.md: a member with an empty disk catches up from the others by itself. To do so it removes a replacement that has been silent for 10 s.

Of five members, one is gone, and its replacement, at a new address, dies while it copies. One sound member is restarted, and another then comes with an empty disk.
That one gives up its vote and can't come back. The restarted member has written the predecessor's address over the replacement's, which then no longer counts as abandoned.
With CONTROL=1 no member is restarted."""
import mmap
import os
import shutil
import time

from _durability_parts import stop, write
from harness import Cluster, expect, in_time, main, wait_until


def restart(c, name, empty=False):
    stop(c, name)
    if empty:
        shutil.rmtree(c.directory / name)
    starts = c.log(name).count("is serving")
    c.start(name)
    return wait_until(lambda: c.log(name).count("is serving") > starts, 45)


def has_heard_its_name(c, name):
    """Whether a member's log has the replacement's address for clients, which comes with its name."""
    for path in (c.directory / name / "member/wal").glob("*.wal"):
        with open(path, "rb") as log, mmap.mmap(log.fileno(), 0, access=mmap.ACCESS_READ) as data:
            if data.find(b"https://127.0.0.1:9100") >= 0:
                return True
    return False


def case():
    c = Cluster("--nodes 1 --catalog-members 5")
    c.create("scans")
    write(c, "scans", *range(10))
    for n in range(100):  # A copy then takes a moment.
        c.create(f"wide{n}", **{f"c{os.urandom(25).hex()}": "string" for _ in range(900)})
    *sound, gone = c.names("catalog")
    addresses = [url.removeprefix("https://") for url in c.info["catalog"]["endpoints"][:4]] + ["127.0.0.1:9100"]
    c.kill(gone)
    time.sleep(6)
    c.parts["new"] = {**c.parts[gone], "name": "new", "argv": [c.parts[gone]["argv"][0], "catalog", "--dir", str(c.directory / "new"),
                                                               "--listen", addresses[-1], "--members", ",".join(addresses), "--replace"]}
    c.start("new")
    assert wait_until(lambda: has_heard_its_name(c, sound[0]), 60, 0.002), c.log("new")[-600:]
    c.kill("new")
    in_time((c.directory / "new/run/seal").read_text() == "learning", "the replacement has finished its copy")
    time.sleep(6)

    if not os.environ.get("CONTROL"):
        assert restart(c, sound[1])
    time.sleep(6)
    expect(restart(c, sound[0], empty=True), f"the member with the empty disk has not come back: {c.log(sound[0]).splitlines()[-1][-100:]}")


main(case)
