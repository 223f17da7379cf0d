"""What the combined history shares with that of passing names: restarts, and the running of a crew of clients."""
import os
import signal
import time
import traceback

from _mixed_clients import Client, in_background, now
from _mixed_faults import Faults


class Restarts(Faults):
    """Rolling restarts of nodes or of all parts, cold restarts, pauses of 20 s, and more groups."""

    def play(self, until):
        groups = 4
        time.sleep(4)
        while now() < until - 8:
            kind, begin = self.random.choice(["rolling", "rolling", "rolling all", "cold", "cold", "long pause", "groups"]), now()
            if kind.startswith("rolling"):
                for part in self.nodes + (self.members + self.stores) * (kind == "rolling all"):
                    self.killed([part], self.random.choice([signal.SIGTERM, signal.SIGTERM, signal.SIGKILL]))()
                    self.cluster.await_ready(seconds=20)
            elif kind == "cold":
                parts = self.nodes + self.members + self.stores
                self.killed(parts, self.random.choice([signal.SIGTERM, signal.SIGKILL]))
                time.sleep(self.random.choice([0.5, 3]))
                self.cluster.kill(*parts)
                for part in self.random.sample(parts, len(parts)):
                    self.cluster.start(part)
                    time.sleep(0.1)
                self.cluster.await_ready(seconds=30)
            elif kind == "groups":
                self.cluster.call("PUT", "/v1/cluster/groups", {"groups": (groups := min(32, groups + 2))}, node=self.client.any_node(), timeout=5)
            else:
                mend = self.paused(self.victims(alone=True))
                time.sleep(min(20, until - now()))
                mend()
            self.client.note("fault", kind=kind, excused=[], begin=begin, end=now())
            self.check_parts()
            time.sleep(self.random.choice([1, 3, 6]))


def work(run, crew, numbers):
    def guarded(name, task, *arguments):
        client = Client(run, name)
        client.number = numbers[name]
        try:
            task(client, *arguments)
        except Exception:  # noqa: BLE001 - any failure is an outcome
            client.note("client-failed", error=traceback.format_exc())
    for thread in [in_background(guarded, *one) for one in crew]:
        thread.join()
    time.sleep(0.5)
    os._exit(0)
