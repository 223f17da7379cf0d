# needs: readers kafka
# seconds: 600
"""P87: moving packs loses none, or is refused. It is the mixed history while the packs go to the main store and on to new pack stores, again and again.
The command is often killed part-way, and the stores that it has left are destroyed at once. TURNS=classic changes the turns.
parts/_mixed_run.py explains SEED and the other variables."""
import os, signal, subprocess, time
from harness import BINARY, main, wait_until
import _mixed_run
from _durability_parts import add_part, set_flag, tool
from _mixed_clients import now
from _mixed_faults import Faults


class Moves(Faults):
    def cut_short(self, urls):
        cluster = self.cluster
        command = subprocess.Popen([BINARY, "pack-stores", "move", *urls, "--catalog", ",".join(cluster.info["catalog"]["endpoints"]), "--store", cluster.parts["store"]["url"]],
                                   env={"TURNTABLE_SECRET": cluster.info["secret"]}, cwd=cluster.directory)
        time.sleep(self.random.uniform(0.1, 1))
        command.kill()
        print("a move that was to be cut short ended with", command.wait())

    def of_services(self, kind):
        if kind != "move the packs":
            return super().of_services(kind)
        cluster, old = self.cluster, self.packs
        self.packs = [] if old else [f"zone-{next(self.ports)}" for _ in range(3)]
        urls = [add_part(cluster, name, "store", int(name[5:])) for name in self.packs]
        cluster.signal(self.random.choice([signal.SIGTERM, signal.SIGKILL]), *self.nodes)
        wait_until(lambda: not any(map(cluster.is_running, self.nodes)), 30)
        cluster.kill(*self.nodes)
        if self.client.chance(0.6):
            self.cut_short(urls)
        assert wait_until(lambda: tool(cluster, "pack-stores", "move", *urls).returncode == 0, 30, 1)
        cluster.kill(*old)
        for name in old:
            del cluster.parts[name]
        set_flag(cluster, "--pack-stores", ",".join(urls))
        return lambda: cluster.start(*self.nodes), self.nodes, []

    def play(self, until, only_long=False):
        self.ports, self.stores = iter(range(6000, 7000)), ["store"]  # A new store has the clients' address, so no cut may name it.
        while now() < until - 10:
            time.sleep(self.random.choice([1, 4]))
            end = self.begin(self.random.choice(self.NODES), self.victims(alone=False))
            time.sleep(self.random.choice([0.1, 0.7, 1.5, 3]))
            end(now())
            time.sleep(self.random.choice([0, 0.5, 3]))
            self.begin("move the packs")(now())
            self.cluster.await_ready(seconds=15)
            time.sleep(3)
            self.check_parts()


_mixed_run.PackFaults = Moves
main(lambda: _mixed_run.play(os.environ.get("TURNS", "shared"), compressed=os.environ.get("EPOCHS") != "default", faults="packs"))
