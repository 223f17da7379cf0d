"""A catalog that forgets two writes of which no client has heard, while their stamps are still on their way to the store."""
import concurrent.futures
import subprocess
import time

from _durability_parts import (
    Proxy,
    lose_catalog,
    must,
    restore_anyway,
    start,
    stop,
    swap_disk,
    tool,
)
from harness import Cluster, expect, wait_until


class Forgotten:
    """Id 0 is acknowledged. Node-1 uploads ids 1 and 2 while the catalog's disk is copied, and they land. From then on PUTs wait
    in the proxy, and `meanwhile` is called. Node-1 is frozen, the others crash, the catalog comes back from the copy, and the others start again."""

    def __init__(self, backup=None, later_epochs=None, meanwhile=lambda history: None):
        c = self.cluster = Cluster("--nodes 3")
        c.create("t")
        self.fate, self.held, self.answered, self.pool = concurrent.futures.Future(), [], [], concurrent.futures.ThreadPoolExecutor()
        stop(c)
        self.proxy = Proxy(c, after=lambda request: request in self.held and self.answered.append(request))
        start(c)
        self.acknowledged = {}
        self.write(0, node=0)
        if backup:
            must(tool(c, "backup", backup))

        def hold_up(request):
            if request.command != "PUT" or copying and "/packs/" in request.path:
                return
            if "-markers/" in request.path:  # One is stored every 2 s, and might give the snapshot away.
                raise ConnectionError
            self.held.append(request)
            self.fate.result()
        copying, self.proxy.before = True, hold_up
        time.sleep(0.2)
        c.pause("catalog-1")
        self.answers = {}
        for i in (1, 2):
            self.answers[i] = self.pool.submit(c.append, "t", [{"id": i}], key=f"key-{i}", timeout=150)
            time.sleep(0.15)
        subprocess.run(["cp", "-a", "--sparse=always", c.directory / "catalog-1", c.directory / "snapshot"], check=True)
        copying = False
        c.resume("catalog-1")
        assert wait_until(lambda: self.held or self.answers[1].done(), 15, 0.01), "the write has neither a stamp on its way nor an answer"
        meanwhile(self)
        time.sleep(0.3)
        c.pause("node-1")
        c.kill("node-2", "node-3")
        starts = c.log("catalog-1").count("is serving")
        swap_disk(c, "catalog-1", "forgotten", "snapshot")
        assert wait_until(lambda: c.log("catalog-1").count("is serving") > starts, 30)
        self.proxy.before = lambda request: None
        print("held up:", *sorted({request.path for request in self.held}), sep="\n  ")

        for name in c.nodes if later_epochs else []:
            c.parts[name]["env"] += [f"TURNTABLE_EPOCH_LENGTH={later_epochs}", "TURNTABLE_CHANGE_SETTINGS=true"]
        if not self.start("node-2", "node-3"):  # That is right too, and docs/recovery.md says how to go on.
            print("the nodes refuse the snapshot")
            c.kill(*c.nodes)
            must(tool(c, "backup", "old.backup"))
            self.restore("old.backup", "--overwrite")

    def start(self, *nodes):
        """Starts nodes, and says whether they all take writes. If not, one has exited."""
        c = self.cluster
        c.start(*nodes)
        assert wait_until(lambda: not all(map(c.is_running, nodes)) or c.await_ready(*nodes, seconds=0), 60), c.log(nodes[0])[-600:]
        return all(map(c.is_running, nodes))

    def restore(self, *words):
        done = restore_anyway(self.cluster, *words)
        expect(done.returncode == 0, f"the store has lost nothing, but the restore fails: {done.said[-300:]}")
        expect(self.start(*self.cluster.nodes), "the nodes refuse the restored catalog")

    def lose_catalog_and_restore(self, *words):
        lose_catalog(self.cluster)
        self.restore(*words)
        self.check("after the restore")

    def write(self, *ids, node=1):
        """Sends each id until it is acknowledged."""
        for i in ids:
            def send(i=i):
                reply = self.cluster.append("t", [{"id": i}], key=f"key-{i}", node=node)
                return reply.status == 200 and reply.json()["version"]
            self.acknowledged[i] = wait_until(send, 30)
            assert self.acknowledged[i], f"id {i} was not acknowledged"

    def lose_stamps(self):
        self.fate.set_exception(ConnectionError())

    def deliver_stamps(self):
        self.fate.set_result(None)
        assert wait_until(lambda: len(self.answered) >= len(self.held), 20)

    def wake(self):
        self.cluster.resume("node-1")
        concurrent.futures.wait(self.answers.values(), 30)
        for i, answer in self.answers.items():
            print(f"id {i}:", *([answer.result().status, answer.result().text.strip()] if answer.done() else ["no answer"]))

    def check(self, when):
        """Every write that was answered with 200 must be in the table once, in the version that it was told."""
        for i, answer in self.answers.items():
            if answer.done() and answer.result().status == 200:
                self.acknowledged[i] = answer.result().json()["version"]
        found = {}
        for row in self.cluster.rows("t", "?columns=id,_turntable_version", node=1):
            found.setdefault(row["id"], []).append(row["_turntable_version"])
        wrong = [i for i, version in self.acknowledged.items() if found.get(i) != [version]]
        expect(not wrong, f"{when}, ids {wrong} are lost or misplaced. Their versions were acknowledged as {self.acknowledged}, and are {found}")
