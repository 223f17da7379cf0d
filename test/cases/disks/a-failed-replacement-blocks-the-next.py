"""docs/recovery.md: "To replace a member whose disk is damaged or whose machine is gone, start it once with `--replace`."

The third member's machine is gone. Its replacement, at a new address, fails because its peer port is taken. A second replacement is started at another
address, as the manual says."""
import shutil
import socket

from _durability_parts import write
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1 --catalog-members 3")
    c.create("scans")
    write(c, "scans", *range(10))
    _, second, old = c.names("catalog")
    others = [url.removeprefix("https://") for url in c.info["catalog"]["endpoints"][:2]]

    def replace(name, address):
        c.parts[name] = {**c.parts[old], "name": name, "argv": [c.parts[old]["argv"][0], "catalog", "--dir", str(c.directory / name),
                                                                "--listen", address, "--members", ",".join([*others, address]), "--replace"]}
        c.start(name)

    c.kill(old)
    write(c, "scans", 1000)
    taken = socket.create_server(("127.0.0.1", 9101))
    replace("d", "127.0.0.1:9100")
    assert wait_until(lambda: not c.is_running("d"), 60), c.log("d")[-600:]
    assert "copying from the others" in c.log("d"), c.log("d")[-600:]
    taken.close()
    shutil.rmtree(c.directory / "d")
    replace("e", "127.0.0.1:9102")
    serves = wait_until(lambda: "is serving" in c.log("e"), 60)
    said = c.log("e").splitlines()[-1][-90:]
    c.kill(second)
    writes = wait_until(lambda: c.append("scans", [{"id": 2000}], key="last", timeout=5).status == 200, 60)
    expect(serves and writes, f"after 60 s the second replacement still says: {said}. Writes go on when one more member fails: {writes}")


main(case)
