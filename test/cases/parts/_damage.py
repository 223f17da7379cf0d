"""A seeded history of losses. Each round uses some tables, stops the node, harms one object of each table or the catalog's disk,
recovers as docs/recovery.md says, and demands every row that still has a copy. The next round goes on from there.

A seed fixes the choices but not the timing of maintenance, so what is demanded is worked out from the objects that were hit."""
import io, random
import pyarrow.parquet
from _durability_parts import *
from _engines_common import pyiceberg
from harness import *

LARGE = 30_000  # rows, of which a random half are too many ids for a manifest to list by itself
FAULTS = ["objects"] * 4 + ["move", "old backup", "old disk"]


class Table:
    def __init__(self, c, number, dice):
        self.c, self.name, self.prefix, self.dice = c, f"t{number}", f"tables/{number}/", dice
        self.rows, self.deleted, self.next_id, self.sequence, self.columns = set(), set(), 0, 0, []
        self.packs, self.last_write = {}, None  # the ids that each pack adds or deletes
        self.writes, self.may_forget = [], False
        self.rejects_files, self.lost_rejects, self.lost_history = set(), set(), False  # those that were harmed, and the versions that a restore has named for them
        c.create(self.name, id="long", odd="boolean", at="date")
        if number % 3 == 0:
            self.call("PATCH", "", {"retention": {"column": "at", "keep": "1d"}}).ok()

    def call(self, method, path, body=None):
        return self.c.call(method, f"/v1/tables/{self.name}{path}", body)

    def do(self, what, send, ids=()):
        before, reply = set(self.uploads()), send()
        expect(reply is None or 200 <= reply.status < 300, reply and f"{what} on {self.name} got {reply.status} {reply.text[:300]}")
        self.packs.update({key: set(ids) for key in set(self.uploads()) - before if ids})
        return reply

    def uploads(self):
        return keys(self.c, "packs/") + keys(self.c, self.prefix + "parts/")

    def as_engine(self):
        return pyiceberg(self.c).load_table(f"default.{self.name}")

    def commit(self):
        table, new = self.as_engine(), {self.next_id, self.next_id + 1}
        self.do("a commit", lambda: table.append(pyarrow.Table.from_pylist([{"id": i} for i in sorted(new)], table.schema().as_arrow())), new)
        self.next_id, self.rows = self.next_id + 2, self.rows | new

    def append(self, count, odd=lambda i: False):
        new = range(self.next_id, self.next_id + count)
        self.next_id, self.sequence = new.stop, self.sequence + 1
        headers = self.dice.choice([{"Idempotency-Key": f"key-{new.start}"}, {"Turntable-Producer": "depot", "Turntable-Sequence": str(self.sequence)}])
        rows = [{"id": i, "odd": odd(i)} for i in new]
        if self.dice.random() < 0.3:
            rows.append({"id": -1, "at": "2001-01-01"})  # which a rule may take at any time, so no check counts on it
        if count < LARGE and self.dice.random() < 0.3:
            rows.append({"id": "no number"})
        self.last_write = lambda: self.c.call("POST", f"/v1/tables/{self.name}/rows?bad_rows=divert", rows, headers=headers)
        version = self.do("a write", self.last_write, new).json()["version"]
        self.writes += [(self.last_write, version, rows[-1] == {"id": "no number"})] if "Turntable-Producer" in headers else []  # Keys are forgotten with the epochs.
        self.rows |= set(new)
        return rows

    def delete(self, where, ids):
        self.do("a delete", lambda: self.call("DELETE", f"/rows?where={where}&keep_copies=true"), ids)
        self.deleted |= self.rows & ids
        self.rows -= ids

    def step(self):
        kind = self.dice.choices(["append", "delete", "large", "repeat", "add", "drop", "commit"], [10, 4, 0.7, 1, 1, 1, 1])[0]
        if kind == "delete":
            i = self.dice.randrange(self.next_id + 1)  # which may match nothing
            self.delete(f"id.eq.{i}", {i})
        elif kind == "large" and self.next_id < LARGE:
            odd = random.Random(self.dice.random())
            self.delete("odd.eq.true", {row["id"] for row in self.append(LARGE, lambda i: odd.random() < 0.5) if row.get("odd")})
        elif kind == "repeat" and self.last_write:
            self.do("a repeat", self.last_write)
        elif kind == "commit":
            self.commit()
        elif kind == "add":
            self.columns.append(f"c{self.dice.getrandbits(32)}")
            self.do("a new column", lambda: self.call("POST", "/columns", {"name": self.columns[-1], "type": "long"}))
        elif kind == "drop" and self.columns:
            self.do("a column's drop", lambda: self.call("DELETE", f"/columns/{self.columns.pop()}?keep_copies=true"))
        else:
            self.append(self.dice.randint(1, 5))

    def objects(self):
        """Returns the keys of its objects by their kind, oldest first."""
        kinds = {"packs": [key for key in keys(self.c, "packs/") if key in self.packs]}
        for key in keys(self.c, self.prefix):
            kinds.setdefault(key.split("/")[2], []).append(key)
        return {kind: found for kind, found in kinds.items() if found}

    def harm(self):
        """Loses or damages one object. It returns the rows that may be gone, and the deleted ones that may be back."""
        kinds, wish, place, damage = self.objects(), self.dice.random(), self.dice.random(), self.dice.random() < 0.3
        if not kinds:
            return None, set(), set()
        kind = random.Random(wish).choices(sorted(kinds), [{"manifests": 4, "data": 3, "packs": 3, "removed": 3}.get(k, 1) for k in sorted(kinds)])[0]
        key = kinds[kind][-1 - int(place ** 3 * len(kinds[kind]))]
        body, held = get(self.c, key), self.packs.get(key, set())
        if kind == "data" and "id" in (found := pyarrow.parquet.read_table(io.BytesIO(body))).column_names:
            held = set(found["id"].to_pylist())
        elif kind == "data":
            self.rejects_files.add(key)
        if damage := damage and body:
            put(self.c, key, bytes(len(body)))
        else:
            lose(self.c, key)
        print("damaged" if damage else "lost", key)
        return key if damage else None, held, self.deleted if kind in ("manifests", "removed") else held

    def check(self, when, gone=frozenset(), back=frozenset()):
        reply = self.call("GET", "/rows?columns=id&where=id.ge.0")
        expect(reply.status == 200, f"{when}, a read of {self.name} gets {reply.status} {reply.text[:300]}")
        got = [row["id"] for row in reply.lines()]
        missing, extra = self.rows - set(got) - gone, set(got) - self.rows - (back & self.deleted)
        expect(not missing, f"{when}, {self.name} lacks {len(missing)} rows that had a copy, such as {sorted(missing)[:9]}")
        expect(not extra and got == sorted(set(got)), f"{when}, {self.name} has rows twice, out of order, or that were deleted: {sorted(extra)[:9]}")
        for _ in range(20):  # A rule may take rows between the two requests.
            described, whole = self.call("GET", "").ok().json(), self.call("GET", "/rows?columns=id").ok()
            if int(whole.headers["Turntable-Version"]) == described["version"]:
                expect(described["rows"] == len(whole.lines()), f"{when}, {self.name} counts {described['rows']} rows, but has {len(whole.lines())}")
                break
        for version in range(max(described["version"] - 4, 0), described["version"] + 1):
            for query in (f"version={version}&limit=50", f"after={version}&limit=50"):
                reply = self.call("GET", f"/rows?{query}")
                expect(reply.status in (200, 410), f"{when}, a read of {self.name} with {query} gets {reply.status} {reply.text[:300]}")
        self.rows, self.deleted = set(got), (self.deleted | self.rows) - set(got)  # A restore gives rows up by deleting them.
        self.columns = [column["name"] for column in described["columns"][3:]]


class History:
    def __init__(self, seed, tables):
        self.dice, self.erases = random.Random(seed), seed % 2 == 1
        self.c = Cluster("--nodes 1", epoch_length=SHORT, **({"erase_within": "30s"} if self.erases else {}))
        self.tables = [Table(self.c, n + 1, random.Random(f"{seed}/{n}")) for n in range(tables)]

    def start(self, epoch_length):
        if self.erases:  # as soon as such epochs allow
            self.c.parts[self.c.nodes[0]]["env"].append("TURNTABLE_ERASE_WITHIN=" + {SHORT: "30s", LONG: "1h"}[epoch_length])
        start(self.c, epoch_length)

    def use(self, most):
        for t in self.tables:
            for _ in range(t.dice.randint(0, most)):
                t.step()

    def await_checkpoints(self):
        for t in self.tables:
            def archived():
                version = t.call("GET", "").ok().json()["version"]
                return version == 0 or [v["kind"] for v in self.c.versions(t.name, f"?after={version - 1}")][-1] == "checkpoint"
            expect(wait_until(archived, 60), f"{t.name} gets no checkpoint")

    def restore(self, *words):
        """Returns what the refusal said, if a loss had to be accepted."""
        words += ("--keep-retention",)
        done = tool(self.c, "restore", *words)
        if refused := done.said if done.returncode else "":
            expect("--accept-loss" in done.said, f"the restore fails: {done.said}")
            done = tool(self.c, "restore", *words, "--accept-loss")
            expect(done.returncode == 0, f"--accept-loss does not get past this: {done.said}")
        return refused

    def play_round(self, fault):
        c = self.c
        for _ in range(self.dice.randint(1, 3)):
            self.use(3)
            if fault == "old backup":
                must(tool(c, "backup", "old.backup"))
            self.await_checkpoints()
        stop(c)
        if fault == "old disk":
            shutil.rmtree(c.directory / "snapshot", ignore_errors=True)
            copy_disk(c, "catalog-1", "snapshot")
        self.start(LONG)
        self.use(3)
        stop(c)

        if fault == "objects":
            harmed = [t.harm() for t in self.tables]
            said = tool(c, "verify").said
            for key, *_ in harmed:
                # The documents say to delete what a restore does not read. A damaged file that is garbage goes too, or a later round would make it a second fault.
                if key and ("/data/" in key or key in said and re.search("/(history|index)/", key)):
                    lose(c, key)
            allowed, refused = [rows for _, *rows in harmed], self.restore("--overwrite")
        elif fault == "move":
            must(tool(c, "backup", "last.backup"))
            lose_catalog(c)
            expect(not self.restore("last.backup"), "a move that loses nothing was refused")
            refused = ""
        else:
            allowed = [()] * len(self.tables)  # The version log has them all. A repeat may still look like a loss.
            if fault == "old disk":
                starts = c.log("catalog-1").count("is serving")
                shutil.rmtree(c.directory / "lost", ignore_errors=True)
                swap_disk(c, "catalog-1", "lost", "snapshot")
                assert wait_until(lambda: c.log("catalog-1").count("is serving") > starts, 30)
                refused = self.restore("--overwrite")
            else:
                lose_catalog(c)
                refused = self.restore("old.backup")
        self.start(SHORT)
        for i, t in enumerate(self.tables):
            columns = t.columns
            t.check(f"after {fault}, {'with' if refused else 'without'} --accept-loss", *(allowed[i] if refused else ()))
            expect(fault == "objects" or t.columns == columns, f"after {fault}, {t.name} has the columns {t.columns}, and had {columns}")
            t.last_write = None if refused else t.last_write
            t.may_forget |= fault == "objects" and f"in {t.name}," in refused
            t.lost_history |= bool(re.search(f"in {t.name}, .*history now starts", refused))
            for key, first, last in re.findall(r"has lost (\S+), and with it \d+ rows of the versions (\d+) to (\d+)", refused):
                t.lost_rejects.update(range(int(first), int(last) + 1) if key in t.rejects_files else ())
        if refused:
            self.verify(f"after {fault}")

    def verify(self, when):
        # Nodes make a lost index again only when they miss it. The repeats at the end show that they can.
        done = tool(self.c, "verify", "--json")
        problems = [p for line in done.stdout.splitlines() for p in json.loads(line)["problems"] if "/index/" not in p and not p.startswith("the dedup index")]
        expect(done.stdout and not problems, f"{when}, verify says {problems or done.said}")

    def finish(self):
        """Lets garbage collection take what it will, and reads every table again, also as an engine."""
        self.use(2)
        self.await_checkpoints()
        put(self.c, bait := "tables/1/data/{:08x}-bait.parquet".format(int(self.c.call("GET", "/v1/tables").headers["Turntable-Epoch"]) + 8), b"x")
        expect(wait_until(lambda: bait not in keys(self.c, bait), 150, 0.5), "garbage collection has stopped")
        for t in self.tables:
            t.check("after garbage collection")
            seen = [i for i in t.as_engine().scan().to_arrow()["id"].to_pylist() if i >= 0]
            expect(sorted(seen) == sorted(t.rows), f"an engine reads {len(seen)} rows of {t.name}, which has {len(t.rows)}")
        self.verify("after garbage collection")
        refused = []
        for t in self.tables:
            for repeat, version, has_reject in t.writes:
                reply = repeat()
                if reply.status == 422 and version in t.lost_rejects and (has_reject or t.lost_history):
                    refused.append(f"the repeat of version {version} of {t.name} is refused, since its rejects are lost")
                    continue
                expect(reply.status == 200 and (t.may_forget or reply.json()["duplicate"]), f"a repeat on {t.name} gets {reply.status} {reply.text[:300]}")
        print(*refused, sep="\n")
        return refused


def play(seed, tables=6, refusals=True):
    """`refusals` allows a 422 for the repeat of a write whose rejects are lost."""
    seed = int(os.environ.get("DAMAGE_SEED", seed))
    history = History(seed, tables)
    for fault in history.dice.sample(FAULTS, len(FAULTS)):
        print(f"--- seed {seed}: {fault}")
        history.play_round(fault)
    refused = history.finish()
    expect(refusals or not refused, refused[:1])
