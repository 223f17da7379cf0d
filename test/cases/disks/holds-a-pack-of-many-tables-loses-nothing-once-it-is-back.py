"""P135 and P109. A few damaged packs have acknowledged writes of 16 tables. Each of them must be withheld, and have all its writes once the pack is back."""
import time

from _durability_parts import get, keys, put, start, stop, tool
from _unstamped import TABLES, Unstamped
from harness import expect, main


class Bundled(Unstamped):
    def write_unstamped(self, first: int, last: str) -> bool:
        """Writes to all tables in one request, which must make a pack with more than three of them."""
        c, i = self.cluster, first + 50
        before = keys(c, "packs/")
        lines = [line for table in TABLES for line in ({"_turntable_write": {"table": table, "key": f"key-{i}"}}, {"id": i})]
        reply = c.call("POST", "/v1/writes", lines, timeout=5)
        if reply.status != 200 or any(answer["status"] != 200 for answer in reply.lines()):
            return False
        self.told |= {(answer["table"], i): answer["version"] for answer in reply.lines()}
        time.sleep(0.3)  # for any copy that the proxy is still passing on
        self.packs = {key: get(c, key) for key in set(keys(c, "packs/")) - set(before)}
        return 3 * len(set(self.packs.values())) < len(TABLES)


def case() -> None:
    TABLES.extend("defghijklmnop")
    writes = Bundled()
    c, sound = writes.cluster, writes.packs
    assert writes.etcd
    c.kill(*c.nodes)
    for key, body in sound.items():
        put(c, key, bytes(len(body)))
    writes.go_back()
    start(c)
    statuses = [c.call("GET", f"/v1/tables/{table}/rows").status for table in TABLES]
    expect(set(statuses) == {503}, f"the pack's tables answer {statuses}")
    stop(c)

    for key, body in sound.items():
        put(c, key, body)
    done = tool(c, "restore", "--overwrite", catalog=writes.etcd.url)
    expect(done.returncode == 0, f"the pack is back, and the restore says: {done.said}")
    start(c)
    writes.check("after the restore")


main(case)
