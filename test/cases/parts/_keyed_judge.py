"""Judges the record of a keyed history by docs/reference/tables.md. `python3 _keyed_judge.py FILE` judges one that was kept.

The histories give only the order of landing. What each version must show is worked out from what the clients sent."""
import bisect
import collections
import itertools
import json
import math
import pathlib
import sys
from typing import Any

from _consumer_errors import is_excused
from _keyed_clients import COLUMNS, DATED, REMOVED, Row, partition_of
from _mixed_clients import UNSURE, stamp


def plain(row: Row) -> Row:
    return {name: row[name] for name in (*COLUMNS, REMOVED) if row.get(name) is not None and row[name] is not False}


def matches(row: Row, where: list[str]) -> bool:
    def holds(column: str, op: str, text: str) -> bool:
        value = json.loads(text)
        return bool(row[column] in value if op == "in" else row[column] < value if op == "lt" else row[column] == value)
    return all(holds(*condition.split(".", 2)) for condition in where)


def difference(got: list[Row], due: list[Row]) -> str:
    have, want = (collections.Counter(tuple(plain(row).items()) for row in rows) for rows in (got, due))
    return "" if have == want else f"has {[dict(row) for row in have - want][:3]} and lacks {[dict(row) for row in want - have][:3]}"


def same_change(got: Row, due: Row) -> bool:
    """A tombstone is sent without `at`, and may be given one."""
    return plain(got if "at" in due else {**got, "at": None}) == plain(due)


class Table:
    def __init__(self, name: str) -> None:
        self.name, self.head = name, 0
        self.rows: dict[int, list[tuple[int, Row]]] = collections.defaultdict(list)  # by key: each row or removal that won, with its version
        self.changes: list[tuple[int, int, Row]] = []  # version, offset and row
        self.removed_at: dict[int, float] = collections.defaultdict(lambda: -math.inf)  # by key: its newest removal, which outlives a delete
        self.shown_at: dict[int, tuple[int, int]] = {}  # by key: 0 or one more than the Kafka partition of its last winner, and that one's place
        self.deleted: dict[int, list[int]] = collections.defaultdict(list)  # by key: the versions that deleted its row

    def change(self, version: int, offset: int, row: Row) -> None:
        last = self.rows[row["id"]][-1][1] if self.rows[row["id"]] else {}
        self.changes.append((version, offset, row))
        newest = last.get("at", -math.inf)
        if REMOVED in row:
            self.removed_at[row["id"]] = max(self.removed_at[row["id"]], row.get("at", newest))
        if self.name != DATED or row.get("at", newest) >= newest:
            self.rows[row["id"]].append((version, {"at": newest, **row}))
            self.shown_at[row["id"]] = (1 + row["id"] % 4 if offset >= 0 else 0), len(self.changes)

    def delete(self, version: int, where: str) -> int:
        gone = self.state(version, [where])
        for row in sorted(gone, key=lambda row: self.shown_at[row["id"]]):
            self.changes.append((version, self.shown_at[row["id"]][0] - 1, {"id": row["id"], REMOVED: True, "of_a_delete": True}))
            self.rows[row["id"]].append((version, {REMOVED: True, "at": self.removed_at[row["id"]]}))
            self.deleted[row["id"]].append(version)
        return len(gone)

    def state(self, version: int, where: list[str]) -> list[Row]:
        keys = [int(where[0][6:])] if where and where[0].startswith("id.eq.") else list(self.rows)
        found = [self.rows[key][n - 1][1] for key in keys if (n := bisect.bisect(self.rows[key], version, key=lambda won: won[0]))]
        return [row for row in found if REMOVED not in row and matches(row, where)]

    def is_deleted(self, version: int, row: Row, by: int) -> bool:
        return REMOVED not in row and any(version < delete <= by for delete in self.deleted[row["id"]])

    def between(self, after: int, until: int) -> list[tuple[int, int, Row]]:
        first, last = (bisect.bisect(self.changes, version, key=lambda change: change[0]) for version in (after, until))
        return self.changes[first:last]

    def wrong_changes(self, got: list[Row], after: int, until: int, following: bool) -> str:
        """A read leaves out the rows of keys that were deleted later. A follower may get them, and anyone a late row that never counted.

        A delete brings a tombstone for each key, which only a read from the very start does without."""
        places = {0}  # Removals can look alike, so there may be several ways to have come this far.
        for version, _, row in [change for change in self.between(after, until) if following or after or "of_a_delete" not in change[2]]:
            deleted, furthest = self.is_deleted(version, row, until) and (version, row) in self.rows[row["id"]], max(places)
            taken = {n + 1 for n in places if n < len(got) and same_change(got[n], row) and (following or not deleted)}
            if not (places := taken | places if self.is_deleted(version, row, until) else taken):
                return f"has {got[furthest:furthest + 1]} where {row} of version {version} is due"
        return "" if len(got) in places else f"has {got[max(places)]} too"


class Judge:
    def __init__(self, events: list[Row]) -> None:
        self.events: dict[str, list[Row]] = collections.defaultdict(list)
        for event in sorted(events, key=lambda event: event.get("end", 0)):
            self.events[event["op"]].append(event)
        self.findings: dict[str, list[str]] = collections.defaultdict(list)
        self.counts: collections.Counter[str] = collections.Counter()
        self.landed: dict[str, int] = {}
        self.removed: dict[str, int] = {}
        self.tables = {history["name"]: self.model(history) for history in self.answered("history")}
        self.told = {name: [(0, 0)] for name in self.tables}  # when a client first knew of each newer version
        self.writes()
        self.reads()
        self.published()
        self.followers()
        self.consumers()
        self.commits()
        for event in self.events["verdict"]:
            self.check(f"{event['promise']} {event['kind']}", not event["holds"] and event["detail"], {})
        for event in self.events["exit"]:
            self.check("P78 part-crashed", "goroutine " in event["log"] and event["log"], event)

    def check(self, kind: str, wrong: object, event: Row) -> None:
        self.counts[kind] += 1
        if wrong:
            about = {name: stamp(value) if name in ("begin", "end") else value for name, value in event.items() if len(str(value)) < 200}
            self.findings[kind].append(f"{wrong}: {about}")

    def answered(self, *ops: str) -> list[Row]:
        return [event for op in ops for event in self.events[op] if event["status"] == 200]

    def model(self, history: Row) -> Table:
        table, writes = Table(history["name"]), {write["w"]: write for write in self.events["write"] + self.events["delete"]}
        records: dict[int, str] = {}
        for told in [told for told in self.events["produced"] if told["name"] == table.name and not told["error"]]:
            self.check("P138 two-records-at-one-offset", records.setdefault(told["offset"], told["w"]) != told["w"], told)
        for entry in map(json.loads, history["answer"].splitlines()):
            self.check("P2 gap", table.head and entry["version"] != table.head + 1, entry)
            table.head = version = entry["version"]
            for write in [write for write in entry["writes"] if entry["kind"] != "delete" and (write["rows"] or write.get("rejected"))]:  # A placeholder has neither.
                offsets = range(write.get("offset", -write["rows"]), write.get("offset", -write["rows"]) + write["rows"] + write.get("rejected", 0))
                names = [records[offset] for offset in offsets if offset in records] if write["key"].startswith("kafka-") else [write["key"]]
                rows = [row for w in names for row in writes[w]["rows"]]
                self.check("P1 landed-twice-or-in-part", len(rows) != len(offsets) or any(w in self.landed for w in names), entry | write)
                self.landed |= dict.fromkeys(names, version)
                for offset, row in zip(offsets, rows, strict=False):
                    table.change(version, offset, row)
                self.check("P148 wrong-rejects", write.get("rejected", 0), entry | write)
            if entry["kind"] == "delete":
                self.check("P1 landed-twice-or-in-part", entry["key"] in self.landed, entry)
                self.landed[entry["key"]], self.removed[entry["key"]] = version, table.delete(version, writes[entry["key"]]["where"])
        return table

    def writes(self) -> None:
        attempts = self.events["append"] + self.events["delete"]
        may_land = {one["w"] for one in attempts if one["status"] in UNSURE or one["status"] == 200 and not one["answer"]["duplicate"]}
        for one in attempts:
            self.check("P19 refused-and-landed", one["w"] in self.landed and one["w"] not in may_land, one)
            self.check("P141 conflict", one["op"] == "append" and one["status"] not in (200, 429, 503, *UNSURE), one)
        for one in self.answered("append", "delete"):
            self.check("P1 acknowledged-and-not-there", self.landed.get(one["w"]) != one["answer"]["version"], one)
        for one in self.answered("delete"):
            self.check("P146 delete-miscounted", one["answer"]["rows"] - self.removed.get(one["w"], 0), one)
        for one in self.events["produced"]:
            self.check("P1 acknowledged-and-not-there", one["error"] or one["w"] not in self.landed, one)
        for one in sorted(self.answered("append", "delete", "read") + self.events["produced"], key=lambda event: event["end"]):
            if (version := self.landed.get(one["w"], 0) if "w" in one else one["version"]) > self.told[one["name"]][-1][1]:
                self.told[one["name"]].append((one["end"], version))

    def floor(self, event: Row) -> int:
        told = self.told[event["name"]]
        return told[bisect.bisect(told, (event["begin"], 0)) - 1][1]

    def reads(self) -> None:
        for read in self.answered("read"):
            table, query, version, got = self.tables[read["name"]], read["query"], read["version"], [json.loads(line) for line in read["answer"].splitlines()]
            self.check("P4 wrong-version", version != query["version"] if "version" in query else not self.floor(read) <= version <= table.head, read)
            if "after" in query:
                self.check("P144 wrong-changes", table.wrong_changes(got, query["after"], version, following=False), read)
                continue
            columns = query["columns"].split(",") if "columns" in query else COLUMNS
            due = [{column: row[column] for column in columns} for row in table.state(version, query.get("where", []))]
            self.check("P143 wrong-rows-at-a-version" if "version" in query else "P142 wrong-rows", difference(got, due), read)
        for read in self.events["read"]:
            may_expire = self.events["start"][0]["erases"] and {"after", "version"} & read["query"].keys()
            self.check("P142 read-refused", 400 <= read["status"] < 429 and not (read["status"] == 410 and may_expire) and read["answer"], read)
        for seen in self.answered("describe"):
            extra = seen["answer"]["rows"] - len(self.tables[seen["name"]].state(seen["answer"]["version"], []))
            self.check("P142 wrong-count", min(extra, 0) if seen["answer"].get("rows_at_most") else extra, seen)
        for load in self.events["load"]:
            due = self.tables[load["name"]].state(load["version"] if load["old"] else max(load["version"], self.floor(load)), [])
            self.check("P145 engine-got-wrong-rows", difference(load["rows"], due), load)

    def published(self) -> None:
        """Only the last metadata files stay, but the files of their snapshots must."""
        newest: dict[str, int] = {}
        for load in self.events["published"]:
            on_wrong_disk = any(fault["kind"].startswith(("old store", "empty store")) and fault["begin"] < load["end"] and load["begin"] < fault["end"] for fault in self.events["fault"])
            if load["name"] in newest and not on_wrong_disk and not self.events["start"][0]["erases"]:
                self.check("P150 published-file-gone", "FileNotFound" in load.get("error", "") and (load["newest"] or "metadata.json" not in load["error"]), load)
            if "error" not in load:
                self.check("P150 published-wrong-rows", difference(load["rows"], self.tables[load["name"]].state(load["version"], [])), load)
                if load["newest"] and not on_wrong_disk:
                    self.check("P150 hint-went-back", load["version"] < newest.get(load["name"], 0) and newest[load["name"]], load)
                    newest[load["name"]] = load["version"]

    def followers(self) -> None:
        for follow in self.answered("follow"):
            table, after, got = self.tables[follow["name"]], follow["after"], []
            for line in follow["lines"]:
                if (mark := line.get("_turntable_mark")) is None:
                    got.append(line)
                    continue
                if after is None:
                    self.check("P144 follower-began-wrongly", mark < self.floor(follow) or difference(got, table.state(mark, [])), follow)
                else:
                    self.check("P144 follower-got-wrong-changes", table.wrong_changes(got, after, mark, following=True), follow | {"from": after, "to": mark})
                after, got = mark, []

    def consumers(self) -> None:
        """A record's offset is its place among the changes, but for jumps by whole millions."""
        had: dict[tuple[str, int], tuple[int, int]] = {}
        partitions: dict[tuple[str, int], int] = {}
        arrived: dict[tuple[str, int], tuple[int, float]] = {}  # by topic and place: in which partition, and when first
        for event in self.events["consumer-error"]:
            self.check("P147 consumer-got-an-error", not is_excused(event, self.events["fault"]) and event["error"], event)
        for event in self.events["consumed"]:
            for topic, partition, offset, key, value in event["records"]:
                place, shown = offset % 10**6, f"{topic}/{partition}/{offset} has {key} {value}"
                _, told, row = (self.tables[topic].changes[place:place + 1] or [None])[0] or (0, 0, {"id": 0})
                self.check("P147 consumed-another-change", not same_change(value or {**key, REMOVED: True}, row) and f"{shown} for {row}", event)
                home = partition_of(topic, row) if told >= 0 else partitions.setdefault((topic, row["id"]), partition)
                self.check("P147 change-moved", had.setdefault((topic, place), (home, offset)) != (partition, offset) and shown, event)
                arrived.setdefault((topic, place), (partition, event["end"]))
        for table in self.tables.values() if not self.events["start"][0]["erases"] else ():
            missed = self.missed(table, arrived, partitions)
            self.check("P147 group-missed-changes", missed and f"{len(missed)} of {len(table.changes)} in {table.name}, such as {missed[:3]}", {})

    def missed(self, table: Table, arrived: dict[tuple[str, int], tuple[int, float]], partitions: dict[tuple[str, int], int]) -> list[Any]:
        """A group may lack a row only if a later delete took its key, and was sent before the group had passed that row. It may lack no removal."""
        sent: dict[int, float] = collections.defaultdict(lambda: math.inf)  # by version
        for attempt in self.events["delete"]:
            if attempt["name"] == table.name and (version := self.landed.get(attempt["w"])):
                sent[version] = min(sent[version], attempt["begin"])
        passed = {partition: math.inf for partition, _ in arrived.values()}  # when the group first got a later record
        missed = []
        for place, change in reversed(list(enumerate(table.changes))):
            if (table.name, place) in arrived:
                partition, when = arrived[table.name, place]
                passed[partition] = min(passed[partition], when)
            else:
                version, offset, row = change
                home = partition_of(table.name, row) if offset >= 0 else partitions.get((table.name, row["id"]), -1)  # Only a consumed row shows its key's partition.
                by = passed.get(home, max(passed.values(), default=math.inf))
                if not table.is_deleted(version, row, max((delete for delete, when in sent.items() if when < by), default=0)):
                    missed.append((place, change))
        return missed[::-1]

    def commits(self) -> None:
        confirmed: dict[str, Any] = collections.defaultdict(lambda: -math.inf)
        for event in sorted(self.events["committed"] + self.events["position"], key=lambda event: event["end"]):
            if event["op"] == "position":
                self.check("P140 commit-forgotten", not confirmed[event["client"]] <= event["offset"] <= event["sent"], event)
            confirmed[event["client"]] = event["offset"]

    def report(self) -> str:
        faults = [f"{stamp(fault['begin'])[14:21]}-{stamp(fault['end'])[14:21]} {fault['kind']}" for fault in self.events["fault"]]
        found = [f"{kind} ({len(found)}): {one}" for kind, found in self.findings.items() for one in itertools.islice(found, 3)]
        return "\n".join([str(self.events["start"][0]), f"faults: {', '.join(faults)}", f"checks: {dict(sorted(self.counts.items()))}", *found])


if __name__ == "__main__":
    print(Judge([json.loads(line) for line in pathlib.Path(sys.argv[1]).read_text().splitlines()]).report())
