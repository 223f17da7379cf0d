"""What the documents promise to followers, to holders of tokens and to `turntable load`, while nodes fail."""

import json
import random
import signal
import subprocess
import threading
import time

from client import COLUMNS, row_of, summarise
from cluster import wait_until

RIGHTS = ("read", "write", "admin")


class Follower(threading.Thread):
    """Follows a table from node to node, resuming as docs/reference/clients.md says: from the last mark, skipping what came since."""

    def __init__(self, client, table, token=None, nodes=None):
        super().__init__(daemon=True)
        self.client, self.table, self.nodes = client, table, nodes or client.cluster.names()
        self.headers = {"Authorization": f"Bearer {token or client.cluster.token}"}
        self.rows, self.marked, self.mark = [], 0, 0
        self.node, self.hang_up, self.stopping = None, False, False
        self.began = client.record.now()
        self.start()

    def run(self):
        while not self.stopping:
            node = random.choice(self.nodes)
            path = f"/v1/tables/{self.table}/rows?follow=true&marks=true&after={self.mark}"
            self.client.send(node, "GET", path, headers=self.headers, patience=3, receive=lambda r: self.receive(node, r))
            self.node = None
            time.sleep(0.05)

    def receive(self, node, response):
        self.node, skip, rest = node, len(self.rows) - self.marked, b""
        while chunk := response.read1():  # Unlike readline, this tells a broken stream from one that ended.
            *lines, rest = (rest + chunk).split(b"\n")
            for line in lines:
                if b"_turntable_mark" in line:
                    self.marked, self.mark = len(self.rows) - skip, json.loads(line)["_turntable_mark"]
                elif skip:
                    skip -= 1
                else:
                    self.rows.append(line)
                    if self.hang_up:  # Between two marks, where a kill would seldom fall.
                        self.hang_up = False
                        return
                if self.stopping:
                    return
        self.client.record.require(False, "read-content", f"a follow stream without a limit never ends cleanly, on {node}")

    def finish(self):
        """Records all that came before the last mark as one read, which is judged like any other."""
        self.stopping = True
        self.join()
        self.client.record.add(
            "read", node="a follower", start=self.began, status=200, table=self.table, follow=True, version=self.mark,
            query={"after": 0, "version": self.mark}, **summarise(self.rows[:self.marked]),
        )


def followers_resume(s):
    followers = [Follower(s.client, table) for table in ("hot", "hot", "warm", "large")]
    for harm in (s.crash, lambda n: s.crash(n, how=signal.SIGTERM), lambda n: s.pause(n, seconds=6)) * 2:
        for _ in range(5):
            for follower in followers:
                follower.hang_up = True
            time.sleep(0.4)
        harm(wait_for_node(followers[0]))
    s.crash(*s.cluster.parts, seconds=0, writing=[])
    catch_up(s, followers)


def followers_through_cuts(s):
    """A node's followers share their reads, so here each node has several, at different versions, when it is cut off."""
    followers = [Follower(s.client, table) for table in ("hot", "warm") for _ in range(6)]
    for others in (s.cluster.names("catalog"), ["store"], s.cluster.names()):
        victim = wait_for_node(followers[0])
        s.cluster.cut([victim], [name for name in others if name != victim])
        start = s.record.now()
        followers.append(Follower(s.client, "hot"))  # From version 0, through files that compaction is replacing.
        for follower in random.sample(followers, 4):
            follower.hang_up = True
        s.hold(8, writing=s.others(victim))
        reach_newest(s, followers, f"while {victim} is cut off, since {start:.1f} s")
        s.cluster.heal()
        s.recover()
    s.pause(*s.cluster.names("catalog"), seconds=6, writing=[])
    s.pause("store", seconds=6, writing=[])
    catch_up(s, followers)


def reach_newest(s, followers, when):
    """A node that cannot serve a follower must end its stream or fall silent, so that the follower moves on."""
    newest = dict(s.workload.newest)
    wait_until(lambda: all(follower.mark >= newest[follower.table] for follower in followers), 15)
    late = [(f.table, f.mark, f.node) for f in followers if f.mark < newest[f.table]]
    s.record.require(not late, "fresh-reads", f"followers reach the newest version {when}: {late} do not")


def catch_up(s, followers):
    for follower in followers:
        newest = s.workload.newest[follower.table]
        caught_up = wait_until(lambda: follower.mark >= newest, 15)
        s.record.require(caught_up, "fresh-reads", f"a follower of {follower.table} reaches {newest}: it is at {follower.mark}")
        follower.finish()


def wait_for_node(follower):
    for _ in range(300):
        if node := follower.node:
            return node
        time.sleep(0.05)
    raise RuntimeError("no node would be followed")


def make_token(s, name, *flags):
    return json.loads(s.cluster.command("token", "create", name, "--json", *flags))["token"]


def check_rights(s, node, right, limited, token):
    """A limited token names only the table `mine`."""
    def send(method, path, body=None):
        return s.client.send(node, method, path, body, {"Authorization": f"Bearer {token}"})

    who = f"on {node}, a {right} token{' for one table' if limited else ''}"
    doors = [("read", True, "GET", "/v1/status", None), ("admin", True, "GET", "/v1/tokens", None)]
    for table in ("mine", "theirs"):
        path, wide = f"/v1/tables/{table}", table == "theirs"
        reads = (path, f"{path}/rows", f"{path}/versions", f"/iceberg/v1/namespaces/default/tables/{table}")
        doors += [("read", wide, "GET", read, None) for read in reads]
        doors += [
            ("write", wide, "POST", f"{path}/rows", b'{"body":"t","line":0}'),
            ("admin", wide, "PUT", path, json.dumps({"columns": COLUMNS})),
        ]
    doors.append(("admin", True, "POST", "/v1/tables/wider/columns", '{"name":"extra","type":"int"}'))
    for needed, wide, method, path, body in doors:
        allowed = RIGHTS.index(right) >= RIGHTS.index(needed) and not (limited and wide)
        status = send(method, path, body).status
        s.record.require(status in ((200, 201) if allowed else (403,)), "rights", f"{who} gets {status} for {method} {path}")
    if limited or right != "admin":
        status = send("DELETE", "/v1/tokens/read-all").status
        s.record.require(status == 403, "rights", f"{who} cannot revoke a token: {status}")
    for path in ("/v1/tables", "/iceberg/v1/namespaces/default/tables"):
        listed = send("GET", path).content
        s.record.require(b"mine" in listed and (b"theirs" in listed) != limited, "rights", f"{who} sees its tables at {path}")


def token_rights(s):
    for table in ("mine", "theirs", "wider"):
        s.client.create("node-1", table)
    tokens = {
        (right, limited): make_token(s, f"{right}-{'one' if limited else 'all'}", "--right", right, *(["--tables", "mine"] * limited))
        for right in RIGHTS for limited in (False, True)
    }
    revoked = make_token(s, "follower")
    follower = Follower(s.client, "hot", revoked, ["node-2"])
    wait_for_node(follower)
    s.cluster.command("token", "revoke", "follower")
    time.sleep(5)
    received = len(follower.rows)
    for restart in (True, False):
        for node in s.cluster.names():
            for (right, limited), token in tokens.items():
                check_rights(s, node, right, limited, token)
            status = s.client.send(node, "GET", "/v1/tables", headers={"Authorization": f"Bearer {revoked}"}).status
            s.record.require(status == 401, "rights", f"a revoked token stays revoked on {node}: {status}")
        if restart:
            s.crash(*s.cluster.parts, seconds=0, writing=[])
    follower.finish()
    s.record.require(0 < received == len(follower.rows), "rights", "a follower gets no rows from 5 s after its token is revoked")


def interrupted_load(s):
    """`load` is killed together with a node, twice, and then run to its end, twice."""
    count, path = 400_000, s.cluster.directory / "loaded.ndjson"
    with open(path, "w") as file:
        for line in range(count):
            file.write(json.dumps(row_of("load", line)) + "\n")
    s.client.create("node-1", "loaded")

    def rows():
        return s.client.send("node-1", "GET", "/v1/tables/loaded").json().get("rows", 0)

    for _ in range(2):
        before = rows()
        load = subprocess.Popen([s.cluster.binary, "load", path, "--dir", s.cluster.directory], stderr=subprocess.DEVNULL)
        wait_until(lambda: rows() > before, 30)
        load.kill()
        s.crash(s.holder(), seconds=0, writing=[])
    s.record.require(0 < rows() < count, "checker", f"the load was stopped part-way: {rows()} rows")
    for _ in range(2):
        s.cluster.command("load", path)
    found = summarise(s.client.send("node-2", "GET", "/v1/tables/loaded/rows").content.splitlines())
    whole = found == {"runs": [["load", 0, count, None]], "damaged": 0}
    s.record.require(whole, "commands", f"a load that is run again lands every row once, in order: {found!r:.300}")
