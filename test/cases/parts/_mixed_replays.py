"""The mixed history's faults for replays: the catalog is lost or goes back while every node crashes or sleeps, and its right disk never returns."""
import os
import pathlib
import re
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from typing import Any

import harness
from _durability_parts import empty, lose_catalog, must, tool
from _known_builds import THIS, restart
from _mixed_clients import Client, now, stamp
from _mixed_faults import Faults
from harness import wait_until

FORGETTING = "the catalog forgets"
OBJECTION = "the catalog is older than it has been"


class ReplayFaults(Faults):
    def __init__(self, client: Client) -> None:
        super().__init__(client)
        self.backups: list[pathlib.Path] = []
        self.late_puts: threading.Event | None = None
        self.late_share = 0.0
        self.groups = 4
        if client.run.relay:
            client.run.relay.on_put = self.hold_up

    def say(self, what: str) -> None:
        print(f"{stamp(now())} {what}")

    def verdict(self, promise: str, kind: str, holds: object, detail: str) -> None:
        self.client.note("verdict", promise=promise, kind=kind, holds=bool(holds), detail=f"{stamp(now())} {detail}")

    def hold_up(self) -> None:
        if (release := self.late_puts) and self.client.chance(self.late_share):
            release.wait()

    def uploader(self) -> str:
        def packs(node: str) -> float:
            lines = self.cluster.call("GET", "/metrics", node=node, timeout=1).text.splitlines()
            return sum(float(line.split()[1]) for line in lines if line.startswith("turntable_packs_total"))
        before = {node: packs(node) for node in self.nodes}
        time.sleep(0.2)
        return max(self.nodes, key=lambda node: packs(node) - before[node])

    def snapshot(self, unseen: bool = False) -> None:
        """After an `unseen` one, only the PUTs that are under way reach the store. Their writes are acknowledged, and nothing shows the snapshot to be old."""
        copies = self.cluster.directory / "snapshot"
        shutil.rmtree(copies, ignore_errors=True)
        copies.mkdir()
        self.cluster.pause(*self.members)
        subprocess.run(["cp", "-a", *[self.cluster.directory / member for member in self.members], copies], check=True)
        if unseen and self.client.run.relay:
            self.late_puts, self.late_share = self.late_puts or threading.Event(), 1
        elif unseen:
            self.cluster.cut(self.nodes, self.stores, "meta length > 100 reject with tcp reset", one_way=True)
        self.cluster.resume(*self.members)

    def go_back(self) -> None:
        cluster = self.cluster
        starts = [cluster.log(member).count("is serving") for member in self.members]
        cluster.kill(*self.members)
        for member in self.members:
            shutil.rmtree(cluster.directory / member)
            subprocess.run(["cp", "-a", cluster.directory / "snapshot" / member, cluster.directory], check=True)
        cluster.start(*self.members)
        assert wait_until(lambda: all(cluster.log(member).count("is serving") > n for member, n in zip(self.members, starts, strict=True)), 40, 0.02)

    def raise_groups(self) -> None:
        """The change races with the trouble, the snapshot and the crash that follow."""
        self.groups = min(self.groups + self.random.randint(1, 3), 32)
        threading.Timer(self.random.uniform(0, 0.6), self.cluster.cli, ["groups", str(self.groups)]).start()
        time.sleep(self.random.uniform(0, 0.8))

    def trouble(self) -> None:
        """What goes wrong just before the crash. The recovery mends it."""
        kind = self.random.choice(["nothing"] * 3 + ["kill the uploader", "pause the uploader", "kill a holder", "pause a holder", "cut the uploader off", "harm the store", "harm the store"])
        victims = [self.uploader()] if "uploader" in kind else self.victims(alone=True) if "holder" in kind else []
        self.say(f"first: {kind} {victims}")
        if kind.startswith("kill"):
            self.cluster.kill(*victims)
        elif kind.startswith("pause"):
            self.cluster.pause(*victims)
        elif kind.startswith("cut"):
            self.cluster.cut(victims, self.others(victims))
        elif kind == "harm the store" and self.packs:
            self.random.choice([self.cluster.kill, self.cluster.pause])(self.random.choice(self.packs))
        elif kind == "harm the store":
            self.late_puts, self.late_share = threading.Event(), 0.3
        time.sleep(self.random.choice([0.02, 0.2, 0.6, 0.9, 1.5]) * (kind != "nothing"))

    def restore(self, failed_at: float, *words: object) -> None:
        """Some restores are killed part-way, and run again."""
        words = "restore", *words, "--keep-retention", "--failed-at", stamp(failed_at)
        if self.client.chance(0.3):
            cut_short = subprocess.Popen([THIS, *map(str, words), "--catalog", ",".join(self.cluster.info["catalog"]["endpoints"]), "--store", self.cluster.parts["store"]["url"]],
                                         env={"TURNTABLE_SECRET": self.cluster.info["secret"]})
            time.sleep(self.random.uniform(0.05, 1))
            cut_short.kill()
            self.say(f"a restore that was to be killed ended with {cut_short.wait()}")
            if not cut_short.returncode:
                return
            words = *words, "--overwrite"
        done = tool(self.cluster, *words)
        while done.returncode and re.search("used the store.* meanwhile", done.said) and self.late_share and now() < failed_at + 30:
            lose_catalog(self.cluster)  # A restore can't tell a late PUT from a node that runs, and says to begin again.
            words = *words, "--overwrite"
            done = tool(self.cluster, *words)
        self.verdict("P109", "restore-sees-a-loss", "--accept-loss" not in done.said, done.said)
        must(tool(self.cluster, *words, "--accept-loss") if done.returncode and "--accept-loss" in done.said else done)

    def backup(self) -> pathlib.Path:
        self.backups.append(pathlib.Path(tempfile.mkdtemp(), "backup"))
        must(tool(self.cluster, "backup", self.backups[-1]))
        return self.backups[-1]

    def starts(self, nodes: list[str], may_go_back: bool = False) -> bool:
        """Starts or wakes nodes, perhaps crashes them as they recover, and returns whether they took the catalog."""
        cluster = self.cluster

        def objections() -> int:
            return sum(cluster.log(node).count(OBJECTION) for node in nodes)

        def all_serve() -> bool:
            """A node that has just woken is still ready, so it must answer a read too."""
            return all(cluster.call("GET", path, node=node, timeout=2).status == 200 for node in nodes for path in ("/v1/tables/plain", "/readyz"))
        before = objections()
        cluster.resume(*nodes)
        cluster.start(*[node for node in nodes if not cluster.is_running(node)])
        while self.client.chance(0.3):
            time.sleep(self.random.uniform(0.1, 2.5))
            victims = self.random.sample(nodes, self.random.choice([1, len(nodes), len(nodes)]))
            self.say(f"{victims} crash as they recover")
            cluster.kill(*victims)
            if may_go_back and len(victims) == len(nodes) and self.client.chance(0.5):
                self.say("the catalog goes back again")
                self.go_back()
            cluster.start(*victims)
        settled = wait_until(lambda: objections() > before or all_serve(), 15)
        self.verdict("P72", "no-recovery", settled, "".join(cluster.log(node)[-300:] for node in nodes))
        return objections() == before

    def forget(self, age: float | None) -> Callable[[], None]:
        """The catalog goes back to the last snapshot, or is lost if there is no `age`. Sleepers and late PUTs come in during or after the recovery."""
        cluster = self.cluster
        time.sleep(age or 0)
        cluster.pause(*self.nodes)
        failed_at, late, self.late_puts = now(), self.late_puts, None
        sleepers = [node for node in self.random.sample(self.nodes, self.random.choice([0, 0, 1, len(self.nodes) // 2])) if cluster.is_running(node)]
        self.say(f"the catalog {'is lost' if age is None else f'goes back by {age} s'}, while {sleepers} sleep")
        awake = self.others(sleepers)
        if age and self.client.chance(0.25):
            self.say("the others sleep too, and wake first")
        else:
            cluster.kill(*awake)
        cluster.kill(*self.members)
        cluster.heal()
        cluster.resume(*self.packs)
        if self.packs and self.client.chance(0.2):  # It is always the same one, so a pack never loses two copies.
            self.say(f"{self.packs[0]} loses its disk")
            empty(cluster, self.packs[0])
        cluster.start(*[part for part in self.packs if not cluster.is_running(part)])
        if late:
            threading.Timer(self.random.uniform(0, 8), late.set).start()
        if age is None:
            lose_catalog(cluster)
            self.restore(failed_at, *self.random.choice([[], self.backups[:1], self.backups[-1:]]))
        else:
            self.go_back()
        taken = self.starts(awake, may_go_back=bool(age))
        if not taken and age is not None:
            self.say("the catalog is refused")
            cluster.kill(*awake)
            self.restore(failed_at, self.backup(), "--overwrite")
            taken = self.starts(awake)
        self.verdict("P109", "restored-catalog-refused", taken, cluster.log(awake[0])[-600:])

        def mend() -> None:
            time.sleep(self.random.choice([0, 0.3, 1]) * bool(sleepers))
            cluster.resume(*sleepers)
            if not cluster.await_ready(seconds=15):
                self.verdict("P110", "node-never-came-back", False, "".join(cluster.log(node)[-400:] for node in sleepers or awake))
                cluster.kill(*self.nodes)
                if not self.starts(self.nodes):
                    cluster.kill(*self.nodes)
                    self.restore(failed_at, "--overwrite")
                    self.starts(self.nodes)
        return mend

    def of_services(self, kind: str) -> Any:
        return (self.forget(self.age), self.nodes, []) if kind == FORGETTING else super().of_services(kind)

    def play(self, until: float, only_long: bool = False) -> None:
        time.sleep(3)
        while now() < until - 6:
            if self.client.chance(0.2):
                self.backup()
            time.sleep(self.random.choice([0, 0.3, 1, 2, 3]))
            if os.environ.get("MORE_GROUPS"):
                self.raise_groups()
            self.trouble()
            unseen = self.client.chance(0.65)
            self.age = self.random.choice([0.01, 0.05, 0.15, 0.3, 1] if unseen else [0.01, 0.1, 0.5, 3, None, None, None])
            if self.age:
                self.snapshot(unseen)
            self.begin(FORGETTING)(now())
            self.check_parts()


class UpgradeFaults(ReplayFaults):
    """Upgrades the last release part by part. The catalog first forgets just as the format has been raised."""

    def play(self, until: float, only_long: bool = False) -> None:
        for part in self.nodes + self.stores + self.members:
            time.sleep(1)
            begin = now()
            self.verdict("P90", "upgrade-stalls", restart(self.cluster, part, THIS), part)
            self.client.note("fault", kind="upgrade", excused=[part] if part in self.nodes else self.nodes, refusing=[], begin=begin, end=now())
        self.backup()
        harness.BINARY = THIS
        assert not (finished := self.cluster.cli("finish-upgrade")).returncode, finished.stderr
        time.sleep(self.random.choice([0, 0.2, 0.5, 2]))
        self.age = self.random.choice([0.02, 0.5, None])
        self.snapshot()
        self.begin(FORGETTING)(now())
        super().play(until)
