"""What the cases about a stock etcd share."""
import json, subprocess, tempfile, urllib.request
from _durability_parts import empty, keys, set_flag, start
from harness import wait_until


class Etcd:
    """Moves a new cluster to a stock etcd, which is built from the module that the project embeds."""

    def __init__(self, c):
        self.c, self.binary, self.url = c, tempfile.mkdtemp() + "/etcd", "http://127.0.0.1:2379"
        subprocess.run(["go", "build", "-buildvcs=false", "-o", self.binary, "go.etcd.io/etcd/server/v3"], check=True)
        c.kill(*c.nodes, *c.names("catalog"))
        empty(c, "store")
        self.run("etcd", 2379)
        set_flag(c, "--catalog", self.url)
        start(c)

    def run(self, directory, port):
        self.port = port
        self.c.parts["etcd"] = {"role": "extra", "env": [], "argv": [self.binary, "--data-dir", str(self.c.directory / directory),
                                "--listen-client-urls", f"http://127.0.0.1:{port}", "--advertise-client-urls", self.url]}
        self.c.start("etcd")
        assert wait_until(self.put, 20), self.c.log("etcd")[-600:]

    def put(self):
        """Writes the key `other`, which is not Turntable's, and returns the revision."""
        try:
            with urllib.request.urlopen(f"http://127.0.0.1:{self.port}/v3/kv/put", b'{"key":"b3RoZXI="}', 2) as reply:
                return int(json.load(reply)["header"]["revision"])
        except OSError:
            return 0

    def restore(self, snapshot, bump=True):
        """Like `etcdutl snapshot restore --bump-revision`: the snapshot's keys, at a revision above any that was given out."""
        reached = self.put()
        self.c.kill("etcd")
        self.run(snapshot, 2479)
        while bump and self.put() < reached + 100:
            pass
        self.c.kill("etcd")
        self.run(snapshot, 2379)


def epoch(c):
    """The highest epoch that the store has seen."""
    return int(keys(c, "rollback-markers/")[-1].split("/")[1], 16)
