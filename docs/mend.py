"""Takes back a mistake in the table in which it was made, or stops before it has changed anything. tables.md explains both commands.

    python3 mend.py get-back TABLE VERSION FILTER...    loads the rows of that version which match, and have been removed since
    python3 mend.py undo TABLE VERSION FILTER...        takes back a keyed table's writes since that version which match

It runs `turntable`, which must be on the PATH and reach the cluster with an admin token.
"""
import collections
import itertools
import json
import pathlib
import shlex
import subprocess
import sys
from collections.abc import Iterable, Iterator, Sequence
from typing import NamedTuple

FILLED = "_turntable_writer", "_turntable_arrived", "_turntable_value", "_turntable_error"


def turntable(*words: str) -> Iterator[bytes]:
    with subprocess.Popen(["turntable", *words], stdout=subprocess.PIPE) as command:
        yield from command.stdout or ()
    if command.returncode:
        sys.exit("Nothing has been changed.")


def refuse_if(condition: object, why: str) -> None:
    if condition:
        sys.exit(f"Nothing has been changed: {why}.")


def where(filters: Iterable[str]) -> list[str]:
    return [f"--where={condition}" for condition in filters]


class Change(NamedTuple):
    version: int
    key: str
    removes: bool
    line: bytes  # as load takes it


class Table:
    """A table from a good version up to its present one, the head."""

    def __init__(self, name: str, good: int) -> None:
        described = json.loads(b"".join(turntable("describe", name, "--json")))
        self.name, self.good, self.head = name, good, described["version"]
        self.key, self.newest_by = described.get("key", []), described.get("newest_by")
        quoted = (column["name"].replace('"', '""') for column in described["columns"])
        self.columns = "--columns=_turntable_version," + ",".join(f'"{name}"' for name in quoted)
        self.generation = f"--generation={described['generation']}"
        refuse_if(not 0 <= good < self.head, f"{name} has no version after {good}")

        self.kinds: dict[int, str] = {}  # of the versions that have removed rows
        self.mended, follows_delete = 0, False  # the last version of a load just after a delete, as an undo leaves them
        for line in turntable("history", name, self.generation, f"--after={good}", "--limit=0", "--json"):
            version = json.loads(line)
            renames = any(step["kind"] == "rename_column" for step in [version, *version.get("steps", [])])
            refuse_if(renames, f"version {version['version']} has renamed a column, so earlier rows could fill the wrong one")
            if version["kind"] in ("delete", "expire", "update") and version["version"] <= self.head:
                self.kinds[version["version"]] = version["kind"]
            if version["kind"] == "append":
                follows_delete = follows_delete and all(write.get("key", "").startswith("load-") for write in version["writes"] or ())
                self.mended = version["version"] if follows_delete else self.mended
            follows_delete = follows_delete or version["kind"] == "delete"

        if self.key:
            kafkas = ["--where=_turntable_partition IS NOT NULL", "--limit=1"]
            by_kafka = [*self.read(good, *kafkas), *self.changes(*kafkas)]
            refuse_if(by_kafka, "Kafka feeds this keyed table, and a loaded row would shut out its consumers. Produce the right records instead")

    def read(self, version: int, *flags: str) -> Iterator[bytes]:
        return turntable("read", self.name, self.generation, f"--version={version}", *flags)

    def key_of(self, row: dict[str, object]) -> str:
        return json.dumps([row[column] for column in self.key])

    def keys(self, version: int, filters: Iterable[str]) -> set[str]:
        return {self.key_of(json.loads(line)) for line in self.read(version, *where(filters))}

    def changes(self, *flags: str) -> Iterator[Change]:
        """One read would leave out the rows that were removed later, so each ends just before a version that has removed some."""
        for after, last in itertools.pairwise(sorted({self.good, self.head, *(version - 1 for version in self.kinds)})):
            for line in self.read(last, f"--after={after}", self.columns, *flags):
                row = json.loads(line)
                yield Change(row["_turntable_version"], self.key_of(row), bool(row.get("_turntable_deleted")), b"{" + line.partition(b",")[2])

    def is_tombstone(self, change: Change) -> bool:
        """A tombstone takes a key's row, and is then forgotten. Only with newest_by is a removal more than that."""
        return change.removes and (not self.newest_by or json.loads(change.line)[self.newest_by] is None)

    def is_mistake(self, version: int) -> bool:
        """Whether get-back is to bring back what a version has removed."""
        kind = self.kinds.get(version)
        return kind == "expire" or (kind == "delete" and version == self.good + 1)

    def finish(self, *commands: Sequence[str]) -> None:
        """Runs the commands that change the table, each of which is safe to run again by itself."""
        for at, command in enumerate(commands):
            if subprocess.run(["turntable", *command], check=False).returncode:
                sys.exit("Deal with that error, and finish with:\n" + "\n".join(shlex.join(["turntable", *left]) for left in commands[at:]))

    def check_is_quiet(self) -> None:
        written = list(turntable("read", self.name, self.generation, f"--after={self.head}", "--limit=1"))
        refuse_if(written, f"{self.name} is still being written to. Stop its writers first")


def removed_rows(t: Table, filters: Sequence[str]) -> Iterator[bytes]:
    """Yields the good version's rows that match, if the mistake has taken them all: the next version, or else expiries."""
    def count(version: int) -> int:
        return sum(1 for _ in t.read(version, *where([*filters, f"_turntable_version<={t.good}"]), "--columns=_turntable_version"))

    refuse_if(count(t.head), "some of those rows are still in the table, and would be there twice")
    for version in itertools.filterfalse(t.is_mistake, t.kinds):
        refuse_if(count(version - 1) != count(version), f"version {version} has removed some of those rows. Leave them out with a filter")
    for line in t.read(t.good, *where(filters)):
        has = {column for column, value in json.loads(line).items() if value is not None}
        is_unfit = has & {"_turntable_value", "_turntable_error"} and has <= set(FILLED)
        refuse_if(is_unfit, "some are unfit rows, whose records only Kafka can bring back. Leave them out with '_turntable_error IS NULL'")
        yield line


def rows_of_removed_keys(t: Table, filters: Sequence[str]) -> Iterator[bytes]:
    """Yields the good version's rows that match, and whose keys have had no change since but the mistake's tombstone."""
    removed, changed, left_out = set[str](), set[str](), 0
    for change in t.changes():
        (removed if t.is_mistake(change.version) and change.removes else changed).add(change.key)
    for line in t.read(t.good, *where(filters)):
        if (key := t.key_of(json.loads(line))) in changed:
            left_out += 1
        elif key in removed:
            yield line
    print(f"Rows that are left out, since their keys have had another change: {left_out}")


def get_back(t: Table, filters: Sequence[str]) -> None:
    refuse_if(not any(map(t.is_mistake, t.kinds)), f"version {t.good + 1} is no delete, and no rows have expired since")
    path = pathlib.Path(f"{t.name}-{t.good}.ndjson")
    with path.open("wb") as file:
        file.writelines((rows_of_removed_keys if t.key else removed_rows)(t, filters))
    load = ["load", str(path), "--table", t.name]  # It knows the path again, so a second run doubles no row.
    if t.key:
        t.check_is_quiet()
        load += ["--as", f"get-back-{t.head}"]  # Here a second run leaves out the keys that are back.
    t.finish(load)


def bad_changes(t: Table, filters: Sequence[str]) -> set[Change]:
    """Returns those that match. An engine's tombstones have no writer, so they go with the rows of their statement."""
    bad = set(t.changes(*where(filters)))
    refuse_if(not bad, f"no write since version {t.good} matches")
    refuse_if(any(change.removes and not t.is_tombstone(change) for change in bad), "one of those writes is a removal, which a table with newest_by never forgets")
    if statements := {change.version for change in bad if change.version in t.kinds and not change.removes}:
        rest = {change for change in t.changes() if change.version in statements} - bad
        refuse_if(any(not change.removes for change in rest), "the filters match only a part of an engine's statement")
        bad |= rest
    return bad


def undo(t: Table, filters: Sequence[str]) -> None:
    """Deletes the keys whose rows are bad, and loads their good changes again. The table's own rule then picks the winners."""
    def load(path: pathlib.Path) -> list[str]:
        return ["load", str(path), "--table", t.name, "--as", path.stem]

    refuse_if(not t.key, f"{t.name} has no key, so a delete undoes its writes")
    for left in pathlib.Path().glob(f"undo-{t.name}-*.ndjson"):
        sys.exit(f"An earlier undo was cut off. If the history has its delete, finish it with `{shlex.join(['turntable', *load(left)])}`. In any case, then remove {left}.")

    bad, is_bad = bad_changes(t, filters), [*filters, f"_turntable_version>{t.good}"]
    spoilt = t.keys(t.head, is_bad) | {change.key for change in bad if change.removes}
    bad_before = {version: t.keys(version - 1, is_bad) for version in t.kinds}
    bad_when_mended = {change.key for change in bad if change.version < t.mended}
    history = collections.defaultdict[str, list[bytes]](list)
    for line in t.read(t.good):
        if (key := t.key_of(json.loads(line))) in spoilt:
            history[key].append(line)
    for change in t.changes():
        if change in bad:
            continue
        refuse_if(change.key in bad_before.get(change.version, ()), f"version {change.version} has removed or updated a bad row, and may not have been meant for the good one")
        refuse_if(change.key in bad_when_mended and change.version <= t.mended, f"version {t.mended} looks like an earlier undo, which may have taken back or copied a row of the key {change.key}")
        if change.key not in spoilt:
            continue
        if t.is_tombstone(change) or not t.newest_by:
            history[change.key].clear()
        if not t.is_tombstone(change):
            history[change.key].append(change.line)

    t.check_is_quiet()
    path = pathlib.Path(f"undo-{t.name}-{t.head}.ndjson")
    path.write_bytes(b"".join(itertools.chain.from_iterable(history.values())))
    t.finish(["delete", t.name, *where([*is_bad, f"_turntable_version<={t.head}"]), "--remove-keys", "--keep-copies", "--yes"], load(path))
    path.unlink()


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["get-back" | "undo" as action, table, good, *filters] if good.isdecimal() and filters:
            (undo if action == "undo" else get_back)(Table(table, int(good)), filters)
        case _:
            sys.exit(__doc__)
