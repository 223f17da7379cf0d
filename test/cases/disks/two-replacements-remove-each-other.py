"""docs/recovery.md: "To replace a member whose disk is damaged or whose machine is gone, start it once with `--replace`", with its new address in its place in `--members`.

Two of five members are gone, and each gets a replacement by that command, at the same time. Neither may take the other, which is alive and copying, for one that
never started, and remove it. CONTROL=1 gives both replacements both new addresses."""
import os
import time

from _durability_parts import write
from harness import Cluster, expect, main, wait_until

NEW = {"d": (3, "127.0.0.1:9100"), "e": (4, "127.0.0.1:9102")}


def case():
    c = Cluster("--nodes 1 --catalog-members 5")
    c.create("scans")
    write(c, "scans", *range(10))
    names, before = c.names("catalog"), [url.removeprefix("https://") for url in c.info["catalog"]["endpoints"]]
    c.kill(*names[3:])
    write(c, "scans", 1000)
    time.sleep(6)
    for name, (place, address) in NEW.items():
        changed = dict(NEW.values()) if os.environ.get("CONTROL") else {place: address}
        members, old = [changed.get(i, a) for i, a in enumerate(before)], c.parts[names[place]]
        c.parts[name] = {**old, "name": name, "argv": [old["argv"][0], "catalog", "--dir", str(c.directory / name), "--listen", address, "--members", ",".join(members), "--replace"]}
    c.start("d")
    assert wait_until(lambda: any((c.directory / "d").glob("member/wal/*.wal")), 30, 0.002)
    c.pause("d")  # for 2 s, as if the copy took that long. Without the pause it shows in about half of the runs.
    c.start("e")
    time.sleep(2)
    c.resume("d")
    wait_until(lambda: all("is serving" in c.log(name) or not c.is_running(name) for name in NEW), 60)
    failed = {name: c.log(name).splitlines()[-1][-160:] for name in NEW if "is serving" not in c.log(name)}
    expect(not failed, f"a replacement does not serve: {failed}")


main(case)
