# seconds: 1200
"""P135 and P136: all nodes crash under load, the catalog may go back by a moment, and some of the last packs are damaged.
A table may then be refused, but none may answer without an acknowledged write, and a restore may lose one only if it says so.
SEED chooses the first round, and ROUNDS says how many there are."""
import collections
import concurrent.futures
import itertools
import os
import random
import shutil
import threading
import time

import _durability_parts as disks
from harness import Cluster, expect, main, wait_until


class Round:
    def __init__(self, seed):
        self.seed, self.pick = seed, random.Random(seed)
        self.cluster = Cluster("--nodes 3 --store-latency 40ms")
        self.tables = [f"t{n}" for n in range(self.pick.choice([1, 2, 3, 8]))]
        self.sent, self.told, self.numbers = [], {}, itertools.count()
        for table in self.tables:
            self.cluster.create(table)

    def send(self, table, n):
        reply = self.cluster.append(table, [{"id": n}], key=f"key-{n}", node=n, timeout=3)
        return reply.status == 200 and reply.json()["version"]

    def write(self, done):
        while not done.wait(random.random() * 0.03):
            self.sent.append(write := (random.choice(self.tables), next(self.numbers)))
            if version := self.send(*write):
                self.told[write] = version

    def crash(self, how):
        c, done = self.cluster, threading.Event()
        writers = [threading.Thread(target=self.write, args=(done,)) for _ in range(self.pick.choice([2, 12]))]
        for writer in writers:
            writer.start()
        time.sleep(2 + self.pick.random())
        failed_at = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        if how == "rollback":  # Only the PUTs that are under way reach the store, so nothing shows the snapshot to be old.
            c.pause("catalog-1")
            shutil.copytree(c.directory / "catalog-1", c.directory / "snapshot")
            c.cut(c.nodes, ["store"], "meta length > 100 reject with tcp reset", one_way=True)
            c.resume("catalog-1")
            time.sleep(0.3)
        disks.stop(c) if how == "stop" else c.kill(*c.nodes)
        done.set()
        for writer in writers:
            writer.join()
        c.heal()
        if how == "rollback":
            disks.swap_disk(c, "catalog-1", "lost", "snapshot")
        time.sleep(0.5)
        return failed_at

    def damage(self):
        """Returns the sound bytes of each pack that it has damaged."""
        c = self.cluster
        packs = [key for key in disks.keys(c, "packs/") if disks.get(c, key)]
        lying = b"".join(file.read_bytes() for file in sorted((c.directory / "store/log").iterdir()))
        last = sorted(packs, key=lambda key: lying.find(key.encode()))[-self.pick.choice([1, 4, 10]):]
        sound = {key: disks.get(c, key) for key in last if self.pick.random() < 0.8}
        for key, body in sound.items():
            at = self.pick.choice([0, 5, self.pick.randrange(len(body)), self.pick.randrange(len(body))]) % len(body)
            disks.put(c, key, self.pick.choice([body[:max(at, 1)], body[:at] + bytes([body[at] ^ 1]) + body[at + 1:]]))
        return sound

    def read(self, table):
        reply = self.cluster.call("GET", f"/v1/tables/{table}/rows?columns=id,_turntable_version", timeout=5)
        return reply.lines() if reply.status == 200 else None

    def check(self, when, may_refuse=False):
        """Returns the tables that were refused."""
        refused = []
        for table in self.tables:
            if (rows := self.read(table)) is None:
                expect(may_refuse, f"round {self.seed}, {when}: {table} can't be read: {self.cluster.call('GET', f'/v1/tables/{table}/rows').text[:300]}")
                refused.append(table)
                continue
            found = {row["id"]: row["_turntable_version"] for row in rows}
            wrong = {n: (version, found.get(n)) for (home, n), version in self.told.items() if home == table and found.get(n) != version}
            expect(not wrong and len(found) == len(rows), f"round {self.seed}, {when}: {table} has {len(rows) - len(found)} doubles, and was told and has {wrong}")
        return refused

    def start(self):
        c = self.cluster
        c.start(*c.nodes)
        wait_until(lambda: c.await_ready(seconds=1) or not any(map(c.is_running, c.nodes)) or "older than it has been" in c.log("node-1"), 15)
        return c.await_ready(seconds=1)

    def play(self):
        c, how = self.cluster, self.pick.choice(["crash", "rollback", "rollback", "rollback", "stop"])
        failed_at = self.crash(how)
        sound = self.damage()
        started = self.start()
        refused = self.check("after the start", may_refuse=True) if started else self.tables
        self.sent += (new := [(table, next(self.numbers)) for table in self.tables])
        fresh = {table: started and self.send(table, n) and n for table, n in new}
        expect(how != "stop" or all(fresh.values()), f"round {self.seed}: a damaged pack stops a table after a clean stop")
        for table in [table for table, n in fresh.items() if n]:
            newest = max([version for (home, _), version in self.told.items() if home == table], default=0)
            self.told[table, fresh[table]] = self.send(table, fresh[table])
            expect(self.told[table, fresh[table]] > newest, f"round {self.seed}: {table} gives a new write a version that was acknowledged")
        c.kill(*c.nodes)
        if put_back := self.pick.random() < 0.5:
            for key, body in sound.items():
                disks.put(c, key, body)
        elif started:  # The documents say to delete a damaged object that a restore does not name.
            for key in sound:
                disks.lose(c, key)
        words = "restore", "--overwrite", "--failed-at", failed_at
        if named := (done := disks.tool(c, *words)).returncode:
            expect("--accept-loss" in done.said, f"round {self.seed}: the restore fails: {done.said}")
            disks.must(disks.tool(c, *words, "--accept-loss"))
        expect(self.start(), f"round {self.seed}: the restored catalog is refused: {c.log('node-1')[-500:]}")
        unreadable = [table for table in self.tables if self.read(table) is None]
        if not named or put_back:
            self.check(f"after a restore that {'named a' if named else 'named no'} loss, with the packs {'put back' if put_back else 'damaged'}", may_refuse=not put_back)
        again = [write for write in self.sent if write[0] not in unreadable]
        with concurrent.futures.ThreadPoolExecutor(24) as pool:
            expect(all(pool.map(lambda write: wait_until(lambda: self.send(*write), 15), again)), f"round {self.seed}: a repeat is not taken")
        for table in set(self.tables) - set(unreadable):
            expect(sorted(row["id"] for row in c.rows(table)) == sorted(n for home, n in again if home == table), f"round {self.seed}: {table} does not have each write once after the repeats")
        c.down()
        return f"{how}, {'refused' if not started else 'withheld' if not all(fresh.values()) else 'unreadable' if refused else 'mended'}, {'put back' if put_back else 'left'}, {'loss named' if named else 'no loss'}"


def case():
    first, outcomes = int(os.environ.get("SEED", "1")), collections.Counter()
    for seed in range(first, first + int(os.environ.get("ROUNDS", "12"))):
        outcomes[outcome := Round(seed).play()] += 1
        print("round", seed, outcome)
    return str(dict(outcomes))


main(case)
