"""Every kind of stored object, and what its loss costs. The cases `holds-each-kind-*` harm each in turn, in a copy of one stopped cluster.

A kind without an answer here fails them, whether it is found in that cluster's store or in the tables of docs/reference/storage.md."""
import concurrent.futures
import contextlib
import dataclasses
import enum
import functools
import pathlib
import random
import re
import subprocess
import tempfile
import urllib.parse
from collections.abc import Callable, Iterator
from typing import Any

from _durability_parts import (
    LONG,
    SHORT,
    Proxy,
    await_checkpoint,
    get,
    lose,
    put,
    s3,
    start,
    stop,
    tool,
)
from _keyed_common import create_keyed, delete
from harness import Bug, Cluster, expect, wait_until

CASES = pathlib.Path(__file__).resolve().parents[1]
PATIENCE = 120


class Cost(enum.Enum):
    NEEDED = "verify and restore name it, and the table works again after --accept-loss"
    DERIVED = "verify names it, reads go on, and nodes make it again once it is gone"
    SPARE = "reads, writes and a restore go on as they were"


@dataclasses.dataclass(frozen=True)
class Kind:
    documented: str  # as docs/reference/storage.md spells it
    pattern: str  # for the start of a key. The first kind that matches counts.
    cost: Cost
    only_newest: bool = False  # since a store without any is another cluster's


KINDS = [
    Kind("packs/EPOCH/…", "packs/", Cost.NEEDED),
    Kind("tables/ID/data/EPOCH-….sorted.parquet", r"tables/\d+/data/.*\.sorted\.parquet", Cost.DERIVED),
    Kind("tables/ID/data/EPOCH-….parquet", r"tables/\d+/data/", Cost.NEEDED),
    Kind("tables/ID/manifests/EPOCH-…_cCHECKSUM_OFFSET_LENGTH.manifest", r"tables/\d+/manifests/", Cost.NEEDED),
    Kind("tables/ID/history/EPOCH-….history", r"tables/\d+/history/", Cost.NEEDED),
    Kind("tables/ID/removed/EPOCH-…_cCHECKSUM.ids", r"tables/\d+/removed/", Cost.NEEDED),
    Kind("tables/ID/index/EPOCH-….index", r"tables/\d+/index/", Cost.DERIVED),
    Kind("tables/ID/lookup/EPOCH-…_s.filters", r"tables/\d+/lookup/", Cost.DERIVED),
    Kind("tables/ID/removed-copies/….ids", r"tables/\d+/removed-copies/", Cost.SPARE),
    Kind("tables/ID/iceberg/deletes/EPOCH-….DIGEST.parquet", r"tables/\d+/iceberg/deletes/", Cost.SPARE),
    Kind("tables/ID/iceberg/metadata/…", r"tables/\d+/iceberg/metadata/", Cost.SPARE),
    Kind("tables/ID/iceberg/EPOCH-…", r"tables/\d+/iceberg/\d", Cost.SPARE),
    Kind("tables/ID/deletes/EPOCH-….VERSION", r"tables/\d+/deletes/", Cost.SPARE),
    Kind("tables/ID/changes/EPOCH-….VERSION", r"tables/\d+/changes/", Cost.SPARE),
    Kind("tables/ID/spares/EPOCH-…", r"tables/\d+/spares/", Cost.SPARE),
    Kind("tables/ID/tails/EPOCH-….VERSION", r"tables/\d+/tails/", Cost.SPARE),
    Kind("stamps/EPOCH/…", "stamps/", Cost.SPARE),
    Kind("created-tables/ID/NAME", "created-tables/", Cost.SPARE),
    Kind("former-names/ID.names", "former-names/", Cost.SPARE),
    Kind("dropped-tables/…", "dropped-tables/", Cost.SPARE),
    Kind("load-notes/ID/HASH", "load-notes/", Cost.SPARE),
    Kind("settings/…", "settings/", Cost.SPARE, only_newest=True),
    Kind("settings-ends/…", "settings-ends/", Cost.SPARE),
    Kind("rollback-markers/…", "rollback-markers/", Cost.SPARE, only_newest=True),
    Kind("spare-markers/…", "spare-markers/", Cost.SPARE),
    Kind("histories/…", "histories/", Cost.SPARE),
    Kind("formats/…", "formats/", Cost.SPARE),
    Kind("restores/…", "restores/", Cost.SPARE),
]
# A live copy is named as a data file is, so `fill` notes which one it is.
LIVE_COPY = Kind("a live copy", "", Cost.DERIVED)

# These come only with an engine, with other stores or after another fault, so the cluster here has none.
NOT_PLAYED = {
    "tables/ID/parts/EPOCH-….rows": "It is read, named and given up as a pack is.",
    "salvage/EPOCH/PACK/OFFSET-LENGTH-CRC": "It is read, named and given up as its pack is.",
    "salvage/EPOCH/PACK/convoys-TABLE": "It exists only beside a lost record. Without it, a restore sets that record's writes aside.",
    "tables/ID/iceberg/EPOCH-pin-…": "It serves an engine's statement that is under way.",
    "…-note-…": "Likewise.",
    "tables/ID/iceberg/EPOCH-client-…": "Likewise.",
    "tables/ID/{data,iceberg}/…-deletes.parquet": "Likewise.",
    "staging/": "Likewise.",
    "revoked-tokens/HASH": "The catalog and its backups have the revocation too.",
    "pack-moves/…": "A restore takes the list from the catalog, a backup or --pack-stores.",
    "main-store/…": "Nodes write it again every two seconds.",
    "ballast/…": "Nothing refers to it, and nodes make it again.",
    "overwritten-catalogs/…": "It exists only while a restore runs.",
    "set-aside/restore-EPOCH/…": "Only an operator reads it.",
}


def check_documented() -> None:
    section = (CASES.parents[1] / "docs/reference/storage.md").read_text().partition("## Objects")[2].partition("\n## ")[0]
    documented = [key for line in section.splitlines() if line.startswith("| `") for key in re.findall("`(.*?)`", line.split("|")[1])]
    assert documented
    unknown = [key for key in documented if key not in {kind.documented for kind in KINDS} and not key.startswith(tuple(NOT_PLAYED))]
    expect(not unknown, f"test/cases/parts/_kinds.py does not say what the loss of these costs: {unknown}")


def all_keys(c: Cluster, prefix: str = "") -> list[str]:
    found: list[str] = []
    while True:
        status, body, _ = s3(c, "GET", f"/turntable?list-type=2&prefix={prefix}&start-after={urllib.parse.quote(found[-1]) if found else ''}")
        assert status == 200, body
        found += re.findall("<Key>(.*?)</Key>", body.decode())
        if b"<IsTruncated>true" not in body:
            return found


def kind_of(key: str) -> Kind:
    for kind in KINDS:
        if re.match(kind.pattern, key):
            return kind
    raise Bug(f"test/cases/parts/_kinds.py does not say what the loss of {key} costs")


READS = ["halved/rows?where=id.lt.300", "keyed/rows", "many/rows?columns=id", "many/rows?where=val.eq.3-7"]
Rows = list[dict[str, Any]]


def read(c: Cluster, path: str) -> Rows | None:
    reply = c.call("GET", f"/v1/tables/{path}")
    return reply.lines() if reply.status == 200 else None


def numbered(c: Cluster, n: int, timeout: int = 40) -> Any:
    noise = random.Random(n)
    rows = [{"id": 100 * n + i, "val": f"{n}-{i}", "pad": noise.randbytes(1000).hex()} for i in range(100)]
    return c.append("many", rows, headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(n)}, timeout=timeout)


@dataclasses.dataclass
class Original:
    directory: pathlib.Path
    objects: dict[Kind, list[str]]
    answers: dict[str, Rows | None]


def fill() -> Original:
    """Makes a cluster with every kind of object, and stops it."""
    c = Cluster("--nodes 1", epoch_length=SHORT, file_bytes=1 << 16)

    def await_objects(prefix: str) -> list[str]:
        found: list[str] = wait_until(lambda: all_keys(c, prefix), PATIENCE)
        assert found, f"nothing has come under {prefix}"
        return found

    stop(c)
    assert tool(c, "restore", "--overwrite").returncode == 0
    start(c)
    c.create("halved", id="long", at="long")
    create_keyed(c, "keyed")
    c.create("many", id="long", val="string", pad="string")
    c.create("gone")
    c.call("DELETE", "/v1/tables/gone").ok()
    c.call("PATCH", "/v1/tables/many", {"sort_by": ["val"]}).ok()
    coin = random.Random(1)
    c.append("halved", [{"id": n, "at": coin.randrange(2)} for n in range(100_000)]).ok()
    c.append("keyed", [{"id": n, "at": 1} for n in range(1000)]).ok()
    c.append("keyed", [{"id": n, "at": 5, "_turntable_deleted": True} for n in range(500)]).ok()
    await_checkpoint(c, "halved", PATIENCE)
    files = set(all_keys(c, "tables/1/data/"))
    delete(c, "halved", "at.eq.1")
    n = 0
    while not all(all_keys(c, f"tables/3/{folder}/") for folder in ("history", "index", "lookup")):
        n += 1
        assert n < 100
        numbered(c, n).ok()
        await_checkpoint(c, "many", PATIENCE)
    await_objects("tables/2/removed/")
    # A spare goes with the garbage of its time, so the tables need all that is left.
    assert wait_until(lambda: not any("/spares/" in key for key in all_keys(c, "tables/")), PATIENCE, 0.5)
    live = sorted(set(all_keys(c, "tables/1/data/")) - files)

    stop(c)
    start(c, LONG)  # What follows stays in the tails.
    c.call("DELETE", "/v1/tables/many/rows?where=id.eq.101").ok()
    c.create("misnamed")
    c.call("PATCH", "/v1/tables/misnamed", {"name": "renamed"}).ok()
    (c.directory / "more.csv").write_text("id,at\n-1,0\n")
    c.cli("load", "--table", "halved", c.directory / "more.csv").check_returncode()
    c.cli("publish", "many", "--every", "1m", "--keep", "1d").check_returncode()
    await_objects("tables/3/iceberg/metadata/")
    answers = {path: read(c, path) for path in READS}
    assert all(answers.values())
    stop(c)
    objects: dict[Kind, list[str]] = {kind: [] for kind in [*KINDS, LIVE_COPY]}
    for key in all_keys(c):
        objects[LIVE_COPY if key in live else kind_of(key)].append(key)
    assert all(objects.values()), f"the cluster has none of {[kind.documented for kind, found in objects.items() if not found]}"
    assert tool(c, "verify").returncode == 0
    c.down()
    return Original(c.directory, {kind: found[-1:] if kind.only_newest else found for kind, found in objects.items()}, answers)


@dataclasses.dataclass
class Trial:
    """One harm to the objects of one kind. The node is stopped at first."""
    c: Cluster
    cost: Cost
    objects: list[str]
    answers: dict[str, Rows | None]

    def names_one(self, done: Any) -> bool:
        return bool(done.returncode == 1 and any(key in done.said for key in self.objects))

    def check_answers(self, may_fail: bool) -> None:
        for path, rows in self.answers.items():
            got = read(self.c, path) if may_fail else wait_until(functools.partial(read, self.c, path), PATIENCE, 0.5)
            expect(got == rows or (may_fail and got is None), f"{path} has {got and len(got)} rows, and not those that were written")
        repeat = numbered(self.c, 1, timeout=2 if may_fail else 40)
        expect(repeat.status != 200 or repeat.json()["duplicate"], "a repeat has landed again")
        expect(self.c.is_running("node-1"), "the node has ended")

    def check_recovery(self) -> None:
        c = self.c
        checked = tool(c, "verify")
        expect(checked.returncode == 0 if self.cost is Cost.SPARE else self.names_one(checked), f"verify says: {checked.said}")
        start(c, SHORT if self.cost is Cost.DERIVED else None)
        self.check_answers(may_fail=self.cost is Cost.NEEDED)
        if self.cost is Cost.DERIVED:
            self.delete_all()  # See a-damaged-sorted-copy-waits-for-an-operator.
            expect(wait_until(lambda: tool(c, "verify").returncode == 0, PATIENCE, 2), "it has not been made again")
            expect(wait_until(lambda: c.call("GET", "/v1/tables/many").json().get("unsorted_rows") == 0, PATIENCE, 0.5), "some rows stay unsorted")
        stop(c)
        restored = tool(c, "restore", "--overwrite")
        if self.cost is Cost.NEEDED and not self.names_one(restored):  # docs/reference/restore.md: it does not read all, so "delete that object first"
            self.delete_all()
            restored = tool(c, "restore", "--overwrite")
        expect(self.names_one(restored) if self.cost is Cost.NEEDED else restored.returncode == 0, f"restore says: {restored.said}")
        if self.cost is Cost.NEEDED:
            restored = tool(c, "restore", "--overwrite", "--accept-loss")
            expect(restored.returncode == 0, f"restore --accept-loss says: {restored.said}")
        start(c)
        if self.cost is not Cost.NEEDED:
            self.check_answers(may_fail=False)

    def check_all_works(self) -> None:
        c = self.c
        for table, row in ("halved", {"id": -2}), ("keyed", {"id": -2, "at": 1}), ("many", {"id": -2}):
            written = c.append(table, [row])
            expect(written.status == 200 and len(read(c, f"{table}/rows?where=id.eq.-2") or []) == 1, f"afterwards {table} takes no row: {written.text}")
        checked = tool(c, "verify")
        expect(checked.returncode == 0, f"afterwards verify says: {checked.said}")
        expect("panic" not in c.log("node-1"), "the node has panicked")

    def delete_all(self) -> None:
        for key in self.objects:
            lose(self.c, urllib.parse.quote(key))

    def lose(self) -> None:
        self.delete_all()
        self.check_recovery()

    def damage(self) -> None:
        """Flips bits as a store without checksums might."""
        for key in map(urllib.parse.quote, self.objects):
            body = bytearray(get(self.c, key))
            body[::29] = bytes(byte ^ 1 for byte in body[::29])
            put(self.c, key, bytes(body))
        self.check_recovery()

    def withhold(self) -> None:
        """A store that fails for a while has lost nothing, and nothing may be given up for it."""
        c, withheld = self.c, set(self.objects)

        def refuse(request: Any) -> None:
            if request.command in ("GET", "HEAD") and urllib.parse.unquote(request.path).removeprefix("/turntable/") in withheld:
                request.refuse(500)

        store = Proxy(c, refuse).url
        checked = tool(c, "verify", store=store)
        expect("DAMAGED" not in checked.said and (self.cost is Cost.SPARE or checked.returncode), f"verify says: {checked.said}")
        start(c, ready=False)
        c.await_ready(seconds=5)
        self.check_answers(may_fail=True)
        stop(c)
        restored = tool(c, "restore", "--overwrite", store=store)
        expect("--accept-loss" not in restored.said, f"restore says: {restored.said}")
        withheld.clear()
        start(c)
        self.check_answers(may_fail=False)


@contextlib.contextmanager
def copy_of(original: Original, port: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["cp", "-a", "--sparse=always", f"{original.directory}/.", directory], check=True)
        c = Cluster(f"--nodes 1 --base-port {port}", directory, file_bytes=1 << 16)
        try:
            stop(c)
            yield c
        finally:
            c.kill(*c.nodes)
            c.down()


def harm_each_kind(harm: Callable[[Trial], None], chosen: Callable[[Kind], bool] = lambda _: True) -> None:
    check_documented()
    original = fill()

    def play(number: int, kind: Kind) -> str:
        with copy_of(original, 2000 + 1000 * number) as c:
            trial = Trial(c, kind.cost, original.objects[kind], original.answers)
            try:
                harm(trial)
                trial.check_all_works()
            except (Bug, AssertionError) as bug:
                return f"{kind.documented}: {str(bug)[:600]}"
        return ""

    kinds = list(filter(chosen, original.objects))
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        bugs = list(filter(None, pool.map(play, range(len(kinds)), kinds)))
    expect(not bugs, " | ".join(bugs))
