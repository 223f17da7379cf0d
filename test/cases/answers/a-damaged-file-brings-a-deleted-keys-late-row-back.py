"""docs/reference/tables.md: "Damaged bytes fail the reads that need them", and a read with `after` "leaves out deleted rows, and the rows that their keys had got by then".
If the file with the deleted winner is damaged, even for one request, that read succeeds, and has the key's late row. A copy made from it has a deleted key.
Short epochs and small files only bring the checkpoints on. The proxy flips one bit in each answer with that file."""
import os

import _store_proxy
import harness
from harness import Cluster, expect, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="1h", file_bytes=1 << 16)
    proxy, files, rotten = _store_proxy.Proxy(c), [], set()
    proxy.on_request = lambda request: request.command == "PUT" and request.path.endswith(".parquet") and files.append(request.path)

    class Rotting(_store_proxy.Forwarder):
        def do_GET(self):
            if self.path in rotten:
                write, self.end_headers = self.wfile.write, lambda: (_store_proxy.Forwarder.end_headers(self), setattr(self.wfile, "write", flipped))
                def flipped(data):
                    del self.wfile.write, self.end_headers
                    write(bytes([data[0] ^ 1]) + data[1:])
            self.forward()
    proxy.RequestHandlerClass = Rotting
    columns = [{"name": name, "type": kind, "required": True} for name, kind in (("k", "long"), ("ts", "long"), ("pad", "string"))]
    c.call("PUT", "/v1/tables/parcels", {"columns": columns, "key": ["k"], "newest_by": "ts"}).ok()

    def rest():
        assert wait_until(lambda: c.versions("parcels")[-1]["kind"] == "checkpoint", 30)
        seen = None
        while seen != (seen := len(c.versions("parcels"))):
            wait_until(lambda: False, 2)
    c.append("parcels", [{"k": k, "ts": 10, "pad": os.urandom(100).hex()} for k in range(3000)]).ok()
    rest()
    old, after = set(files), c.versions("parcels")[-1]["version"]
    c.append("parcels", [{"k": 1, "ts": 5, "pad": "late"}, {"k": 5000, "ts": 1, "pad": "new"}]).ok()
    assert c.call("DELETE", "/v1/tables/parcels/rows?where=k.eq.1").ok().json()["rows"] == 1
    rest()

    def changes():
        c.kill(*c.nodes)  # for an empty cache
        c.start(*c.nodes)
        assert c.await_ready()
        return c.call("GET", f"/v1/tables/parcels/rows?after={after}")
    sound = changes().ok().lines()
    assert [(row["k"], row.get("_turntable_deleted")) for row in sound] == [(5000, None), (1, True)], "the control"
    rotten.update(old)
    reply = changes()
    assert c.call("GET", "/v1/tables/parcels/rows").status != 200, "nothing was damaged"
    expect(reply.status != 200 or reply.lines() == sound, f"beside a damaged file, the changes have a row of a deleted key: {reply.text}")


harness.main(case)
