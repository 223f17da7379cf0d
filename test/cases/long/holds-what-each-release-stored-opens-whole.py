# needs: kafka
# seconds: 900
# takes: 160
"""Stored data opens whole in every later release. Random writes, deletes, alterations, renames and drops fill a cluster of each earlier release, as far as that has them.
Each answer that it then gives must be the same on this build: at once, after finish-upgrade, after new checkpoints, and after the catalog has been lost.
SEED chooses the steps, and RELEASES lists the releases. It needs test/upgrade/build-release."""
import collections
import os
import random
from typing import Any

import harness
from _durability_parts import lose_catalog, must, tool
from _ingest_kafka import Connection, batch
from _kafka_wire import Wire
from _known_builds import THIS, await_checkpoints, build, migrate, restart
from _mixed_clients import now, stamp
from harness import GENERATION, Cluster, expect, main, wait_until

SEED, RELEASES = int(os.environ.get("SEED", "1")), os.environ.get("RELEASES", "08d015a 52f489f5 143dcc3b 4b71e2c3 57518ada").split()
NAMES, STEPS = ["a", "b", "c", "d", "e", "f"], 250
COLUMNS = {"id": "long", "k": "int", "n": "long", "note": "string", "cost": "decimal(9,2)", "at": "timestamptz", "extra": "json"}
NESTED = {"name": "place", "type": "struct<x:int,tags:list<string>>"}
READS = "rows", "rows?where=k.eq.3", "rows?where=id.gt.100&limit=50", "rows?columns=id,_turntable_version", "rejects", "producers/p"


class Site:
    def __init__(self, release: str) -> None:
        self.c, self.draws, self.count = Cluster("--nodes 2", epoch_length="1s"), random.Random(f"{SEED} {release}"), 0
        self.has_consumers = release not in ("08d015a", "52f489f5")
        self.repeats: list[tuple[str, list[dict[str, Any]], dict[str, str]]] = []
        self.done: collections.Counter[str] = collections.Counter()
        self.c.create("pulse")
        self.tokens = [self.c.new_token(name, "read", tables=["pulse"]) for name in ("kept", "revoked")]
        self.c.call("DELETE", "/v1/tokens/revoked").ok()

    def tables(self) -> list[str]:
        return [table["name"] for table in self.c.call("GET", "/v1/tables").ok().json()["tables"] if table["name"] in NAMES]

    def rows(self, count: int, nested: bool) -> list[dict[str, Any]]:
        r, self.count = self.draws, self.count + count
        return [{"id": n, "k": r.randrange(max(count, 20)), "n": n + r.randrange(20), "cost": "1.50", "at": "2026-03-31T08:15:00.250000Z"}
                | ({"place": r.choice([None, {"x": n, "tags": ["é"]}])} if nested else {})
                | (r.choice([{}] * 6 + [{"odd": 1}, {"id": "bad"}, {"_turntable_deleted": True}]) if count < 10 else {}) for n in range(self.count - count, self.count)]

    def step(self) -> None:
        """A release refuses the steps that it does not have."""
        c, r, have = self.c, self.draws, self.tables()
        name, free = r.choice(have or NAMES), r.choice([other for other in NAMES if other not in have] or NAMES)
        path, shares = f"/v1/tables/{name}", {"append": 12, "bulk": 0.5, "produce": 4, "delete": 2, "create": 3, "rename": 0.7, "drop": 0.3, "undrop": 0.5, "alter": 1}
        kind, described = r.choices(list(shares), list(shares.values()))[0], c.call("GET", path)
        nested, generation = '"place"' in described.text, {GENERATION: described.headers.get(GENERATION, "")}
        if kind in ("append", "bulk"):
            rows = self.rows(20_000 if kind == "bulk" else r.randint(1, 5), nested)
            write = f"{path}/rows?bad_rows=divert", rows, generation | {"Turntable-Producer": "p", "Turntable-Sequence": str(self.count)}
            taken = c.call("POST", write[0], rows, headers=write[2]).status == 200
            self.repeats += [write] * (taken and kind == "append")
        elif kind == "produce":
            link = Connection(c)
            taken = name in have and not link.send(name, batch(self.rows(r.randint(1, 5), nested), link.new_id(), 0, 0))
        elif kind == "delete":
            taken = c.call("DELETE", f"{path}/rows?where=k.eq.{r.randrange(4, 20)}").status == 200
        elif kind == "create":
            columns = [{"name": column, "type": type_, "required": column in "kn"} for column, type_ in COLUMNS.items()] + r.choice([[], [NESTED]])
            key = r.choice([{}, {}, {"key": ["k"]}, {"key": ["k"], "newest_by": "n"}])
            taken, kind = c.call("PUT", f"/v1/tables/{free}", {"columns": columns} | key).status == 201, "create keyed" if key else kind
        elif kind == "undrop":
            taken = not c.cli("undrop", free).returncode
        else:
            alterations = [("PATCH", path, {"rescue": "extra"}), ("PATCH", f"{path}/columns/note", {"name": "remark"}), ("PATCH", f"{path}/columns/k", {"type": "long"}),
                           ("POST", f"{path}/columns", {"name": "odd", "type": "int"})]
            taken = c.call(*{"rename": ("PATCH", path, {"name": free}), "drop": ("DELETE", path), "alter": r.choice(alterations)}[kind]).status // 100 == 2
            if taken and kind != "alter":  # 08d015a would send the repeat to the next table of that name.
                self.repeats = [write for write in self.repeats if not write[0].startswith(f"{path}/")]
        self.done[kind] += taken

    def records(self, topic: str) -> list[Any]:
        wire, offset, got, deadline = Wire(self.c), 0, [], now() + 30
        while True:
            code, high, records, offset = wire.fetch(topic, {0: offset}, 0)[0]
            got += records
            if not code and 0 <= high <= offset:
                return got
            expect(now() < deadline, f"a fetch of {topic} gets the code {code}")

    def answers(self) -> dict[Any, Any]:
        c, all_ = self.c, {"tables": self.tables(), "tokens": [self.c.call("GET", "/v1/tables/pulse/rows?limit=0", token=token).status for token in self.tokens]}
        for name in all_["tables"]:
            described = c.call("GET", f"/v1/tables/{name}").ok()
            for path in READS:
                reply = c.call("GET", f"/v1/tables/{name}/{path}")
                all_[name, path] = reply.text if reply.status == 200 else None
            all_[name, "columns"] = [(column["name"], column["type"]) for column in described.json()["columns"]]
            all_[name, "history"] = [(v["version"], v["time"], [(w.get("key"), w["rows"]) for w in v["writes"]]) for v in c.versions(name) if v["kind"] == "append"]
            all_[name, "records"] = self.records(name) if self.has_consumers and not described.json().get("key") else None
        for n, (path, rows, headers) in enumerate(self.repeats):
            reply = c.call("POST", path, rows, headers=headers)
            all_["repeat", n] = (reply.json()["version"], reply.json()["duplicate"]) if reply.status == 200 else None
        return all_


def opens_whole(release: str) -> str:
    build(release)
    site = Site(release)
    c = site.c
    for _ in range(STEPS):
        site.step()
    before = {question: answer for question, answer in site.answers().items() if answer is not None}

    def compare(when: str) -> None:
        answers = site.answers()
        for question, answer in before.items():
            was, now_is = str(answer), str(answers.get(question))
            at = max(len(os.path.commonprefix([was, now_is])) - 100, 0)
            expect(was == now_is, f"seed {SEED}: {release} answered {question} with {was[at:at + 300]}, and {when} it is {now_is[at:at + 300]}")

    if release in ("4b71e2c3", "57518ada"):
        expect(all(restart(c, part, THIS) for part in [*c.nodes, *c.names("store"), *c.names("catalog")]), "the rolling upgrade stalls")
    else:
        expect(migrate(c), f"the nodes are not ready: {c.log(c.nodes[0])[-300:]}")
    harness.BINARY = THIS
    compare("on this build")
    expect(wait_until(lambda: not c.cli("finish-upgrade").returncode, 30), "finish-upgrade fails")
    compare("after finish-upgrade")
    must(tool(c, "backup", "upgraded.backup"))
    c.append("pulse", [{"id": 1}]).ok()
    await_checkpoints(c, "pulse", 1)
    compare("after a checkpoint")
    failed_at = now()
    c.kill(*c.nodes)
    lose_catalog(c)
    must(tool(c, "restore", "upgraded.backup", "--failed-at", stamp(failed_at)))
    c.start(*c.nodes)
    expect(c.await_ready(), "the nodes refuse the restored catalog")
    compare("after a restore")
    expect(not (verified := c.cli("verify")).returncode, verified.stdout + verified.stderr)
    c.down()
    print(release, "took", dict(+site.done))
    return f"{release}: {len(before)} answers after {site.done.total()} steps"


main(lambda: f"seed {SEED}: these stay the same. " + "; ".join(map(opens_whole, RELEASES)))
