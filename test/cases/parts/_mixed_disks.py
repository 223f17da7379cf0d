"""The mixed history's faults of disks: old, empty, full and damaged ones, and restores that have no right to lose anything."""
import os, pathlib, shutil, signal, subprocess, tempfile, time

from harness import wait_until
from _durability_parts import add_part, copy_disk, flip, lose_catalog, must, restore_anyway, swap_disk, tool
from _mixed_clients import now
from _mixed_faults import Faults

ROOM = 8 << 30
OBJECTIONS = "the catalog is older than it has been", "do not belong together", "put the right one back"


def small_disk():
    """A directory for a cluster, on a disk whose size can be changed."""
    directory = tempfile.mkdtemp()
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={ROOM}", "disk", directory], check=True)
    return directory


class DiskFaults(Faults):
    MEMBERS = ["old member", "empty member", "damaged member"]
    DISKS = MEMBERS + ["old store", "empty store", "full store", "overwrite the catalog", "move the catalog"]
    PACKS = ["old pack store", "empty pack store"]

    def snapshot(self, part):
        shutil.rmtree(self.cluster.directory / f"{part}.old", ignore_errors=True)
        copy_disk(self.cluster, part, f"{part}.old")

    def harmed_member(self, kind, member):
        """The fault lasts until the member serves again, since two lost disks of three are beyond the promise."""
        directory, starts = self.cluster.directory / member, self.cluster.log(member).count("is serving")
        self.cluster.kill(member)
        if kind == "damaged member":
            file = self.random.choice([directory / "member/snap/db", max((directory / "member/wal").glob("*.wal"))])
            used = len(file.read_bytes().rstrip(b"\0"))
            for _ in range(self.random.choice([1, 20])):
                flip(file, self.random.randrange(used))
        else:
            shutil.rmtree(directory)
            if kind == "old member":
                os.rename(f"{directory}.old", directory)
        self.cluster.start(member)

        def mend():
            serves = lambda: self.cluster.log(member).count("is serving") > starts
            wait_until(lambda: serves() or not self.cluster.is_running(member), 40)
            if kind == "damaged member" and "start with --replace" in self.cluster.log(member).splitlines()[-1]:  # as docs/recovery.md says
                self.cluster.parts[member]["argv"].append("--replace")
                self.cluster.start(member)
                self.cluster.parts[member]["argv"].pop()
            if not wait_until(serves, 40):
                self.client.note("verdict", promise="P11", kind="member-never-caught-up", holds=False, detail=f"{kind} {member}: {self.cluster.log(member)[-900:]}")
        return mend

    def swapped(self, part, back=None):
        """The part runs on another disk, until the operator notices and puts the right one back."""
        swap_disk(self.cluster, part, f"{part}.right", back)

        def mend():
            swap_disk(self.cluster, part, f"{part}.wrong", f"{part}.right")
            shutil.rmtree(self.cluster.directory / f"{part}.wrong")
        return mend

    def lost(self, part, back=None):
        swap_disk(self.cluster, part, f"{part}.lost", back)
        return lambda: shutil.rmtree(self.cluster.directory / f"{part}.lost")

    def full(self):
        """The stores refuse uploads, while the catalog and the logs still have room."""
        resize = lambda size: subprocess.run(["mount", "-o", f"remount,size={size}", self.cluster.directory], check=True)
        resize(shutil.disk_usage(self.cluster.directory).used + (200 << 20))
        return lambda: resize(ROOM)

    def restored(self, moved):
        """The nodes are stopped before the backup, so nothing may be lost. A restore may still take a request that failed for a loss, as documented."""
        self.cluster.signal(self.random.choice([signal.SIGTERM, signal.SIGKILL]), *self.nodes)
        wait_until(lambda: not any(map(self.cluster.is_running, self.nodes)), 30)
        self.cluster.kill(*self.nodes)
        backup = pathlib.Path(tempfile.mkdtemp(), "backup")
        must(tool(self.cluster, "backup", backup))
        if moved:
            lose_catalog(self.cluster)
        must(restore_anyway(self.cluster, backup, "--keep-retention", *["--overwrite"] * (not moved)))
        return lambda: self.cluster.start(*self.nodes)

    def of_services(self, kind):
        match kind:
            case "old member" | "empty member" | "damaged member": return self.harmed_member(kind, self.part), [], []
            case "old store": return self.swapped("store", "store.old"), self.nodes, []
            case "empty store": return self.swapped("store"), self.nodes, []
            case "full store": return self.full(), self.nodes, []
            case "old pack store": return self.lost(self.part, f"{self.part}.old"), [], []
            case "empty pack store": return self.lost(self.part), [], []
            case "overwrite the catalog" | "move the catalog": return self.restored(kind == "move the catalog"), self.nodes, []
        return super().of_services(kind)

    def play(self, until, only_long=False):
        """Each kind in turn, with a short fault of a node before it, and beside it where that node may start on what is left."""
        kinds, pack = [], self.random.choice(self.packs or [None])  # only one pack store ever loses its disk
        while now() < until - 8:
            kinds = kinds or self.random.sample(all := self.DISKS + self.PACKS * bool(pack), len(all))
            kind = kinds.pop()
            self.part = self.random.choice(self.members) if kind in self.MEMBERS else pack if kind in self.PACKS else "store"
            if kind.startswith("old"):
                self.snapshot(self.part)
            end = self.begin(self.random.choice(self.NODES), self.victims(alone=False))
            time.sleep(self.random.choice([0.1, 0.7, 1.5]))
            end(now())
            self.cluster.await_ready(seconds=15)
            time.sleep(4.5 if kind == "old store" else 0.5)  # a snapshot of the last 2 s is a known issue, with a case of its own
            ends = [self.begin(kind)]
            if "catalog" not in kind:
                if self.client.chance(0.5):
                    starts = kind not in ("old store", "empty store")  # a node that starts on the wrong store exits, as documented
                    ends.append(self.begin(self.random.choice(["pause", "cut from peers", "isolate"] + ["kill"] * 2 * starts), self.victims(alone=True)))
                time.sleep(self.random.choice([0.3, 1.5, 4]))
            mending = now()
            for end in reversed(ends):
                end(mending)
            time.sleep(1)
            self.check_parts()


class RollbackFaults(DiskFaults):
    """The whole catalog, or the store, comes back from a snapshot of a moment ago, while the nodes die with it, sleep through it or run on."""

    def rolled_back(self, parts, fate):
        """If a node objects, the right disks are put back. Otherwise no operator would know, and the cluster goes on. Nothing may be lost either way."""
        cluster, disk = self.cluster, lambda part, kind="": self.cluster.directory / f"{part}{kind}"
        objections = lambda: sum(cluster.log(node).count(words) for node in self.nodes for words in OBJECTIONS)

        def swap(away, back):
            for part in parts:
                os.rename(disk(part), disk(part, away))
                os.rename(disk(part, back), disk(part))
            cluster.start(*parts)
        cluster.pause(*parts)
        time.sleep(0.05)
        for part in parts:
            shutil.copytree(disk(part), disk(part, ".old"))
        cluster.resume(*parts)
        time.sleep(age := self.random.choice([0.03, 0.1, 0.3, 1, 2.5]))
        before = objections()
        if fate == "sleep":
            cluster.pause(*self.nodes)
        cluster.kill(*self.nodes * (fate == "die"), *parts)
        swap(".right", ".old")
        cluster.start(*self.nodes) if fate == "die" else cluster.resume(*self.nodes)

        def mend():
            noticed = wait_until(lambda: objections() > before, 8)
            print(f"{parts[0]} went back by {age} s, with nodes that {fate}: {'noticed' if noticed else 'not noticed'}")
            if noticed:
                time.sleep(1.5)  # for any other node to do harm
                cluster.kill(*parts, *[node for node in self.nodes if parts == self.members or fate == "die"])
                swap(".wrong", ".right")
                cluster.start(*[node for node in self.nodes if not cluster.is_running(node)])
            for part in parts:
                shutil.rmtree(disk(part, ".wrong" if noticed else ".right"))
        return mend

    def of_services(self, kind):
        _, what, _, fate = kind.split()
        return self.rolled_back(self.members if what == "catalog," else ["store"], fate), self.nodes, []

    def play(self, until, only_long=False):
        kinds = []
        while now() < until - 10:
            kinds = kinds or self.random.sample([f"old {what}, nodes {fate}" for what in ("catalog", "store") for fate in ("die", "sleep", "run")], 6)
            end = self.begin(self.random.choice(self.NODES), self.victims(alone=False))
            time.sleep(self.random.choice([0.1, 0.7, 1.5]))
            end(now())
            self.cluster.await_ready(seconds=15)
            time.sleep(1)
            self.begin(kinds.pop())(now())
            self.cluster.await_ready(seconds=15)
            time.sleep(2)
            self.check_parts()


class LostCatalogFaults(Faults):
    """Every member of the catalog loses its disk under load. The backup is old, or there is none, so the version log must bring back the rest."""

    def of_services(self, kind):
        if kind != "lose the catalog":
            return super().of_services(kind)
        cluster, fate = self.cluster, self.random.choice(["die", "run"])
        cluster.kill(*self.nodes * (fate == "die"), *self.members)
        time.sleep(self.random.choice([0.1, 1.5]) * (fate == "run"))
        cluster.kill(*self.nodes)
        lose_catalog(cluster)
        backup = self.random.choice([[], self.backups[:1], self.backups[-1:]])
        must(restore_anyway(cluster, *backup, "--keep-retention"))
        return lambda: cluster.start(*self.nodes), self.nodes, []

    def play(self, until, only_long=False):
        """Some losses come soon after the last restore, or just as a fault of a node ends."""
        self.backups = []
        while now() < until - 10:
            self.backups.append(pathlib.Path(tempfile.mkdtemp(), "backup"))
            must(tool(self.cluster, "backup", self.backups[-1]))
            time.sleep(self.random.choice([0, 1, 4]))
            end = self.begin(self.random.choice(self.NODES), self.victims(alone=False))
            time.sleep(self.random.choice([0.1, 0.7, 1.5, 3]))
            end(now())
            time.sleep(self.random.choice([0, 0.5, 3]))
            self.begin("lose the catalog")(now())
            self.cluster.await_ready(seconds=15)
            time.sleep(self.random.choice([0.3, 3]))
            self.check_parts()


class PackFaults(Faults):
    """Replaces one pack store after another beside other faults, and destroys the old one as soon as the command allows."""

    def replace(self, old, new):
        cluster, was = self.cluster, self.cluster.parts[old]["url"]
        url = add_part(cluster, new, "store", 6000 + len(self.replaced))
        end = self.begin(self.random.choice(["pause", "cut from peers", "isolate", "stutter"]), self.victims(alone=True))
        listed = lambda: url in tool(cluster, "pack-stores").said
        while now() < self.client.run.until and not listed():
            tool(cluster, "pack-stores", "replace", was, url)
            end = end and end(now())
            time.sleep(0.5)
        end and end(now())
        if listed():
            cluster.kill(old)
            del cluster.parts[old]
            self.replaced.append(old)
            for node in self.nodes:
                cluster.parts[node]["argv"] = [word.replace(was, url) for word in cluster.parts[node]["argv"]]

    def play(self, until, only_long=False):
        packs, self.replaced, self.stores = list(self.packs), [], ["store"]  # A new store has the clients' address, so no cut may name it.
        while now() < until - 10:
            self.replace(packs.pop(0), new := f"spare-{len(self.replaced)}")
            packs.append(new)
            end = self.begin("kill all nodes")  # which leaves no copy of a pack in memory
            end(now())
            time.sleep(2)
            self.check_parts()
        assert self.replaced
