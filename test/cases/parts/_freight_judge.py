"""Judges the record of a freight history by the manual alone. `python3 _freight_judge.py RECORD` judges a kept one.

A table's last history says where each named write landed. That is checked against what the writers were told, and then gives the model for every read."""
import bisect
import collections
import itertools
import json
import math
import pathlib
import sys
from collections.abc import Iterable
from typing import Any

from _freight_model import LARGE, QUIET, TOPICS, Model

Event = dict[str, Any]
UNSURE, LATER = (0, 500, 502, 504), (429, 503)
PURGE_SECONDS = 10  # for which docs/reference/kafka.md lets consumers still get removed records
OUT_OF_RANGE = 1


class Highest:
    """The highest value that a client had been told before a time."""

    def __init__(self, told: Iterable[tuple[float, int]]) -> None:
        pairs = sorted(told)
        self.times, self.values = [time for time, _ in pairs], list(itertools.accumulate((value for _, value in pairs), max))

    def before(self, time: float) -> int:
        return self.values[n - 1] if (n := bisect.bisect_left(self.times, time)) else -1


def grouped(events: Iterable[Event], *words: str) -> dict[Any, list[Event]]:
    groups = collections.defaultdict(list)
    for e in events:
        groups[tuple(e.get(word) for word in words) if len(words) > 1 else e.get(words[0])].append(e)
    return groups


def name_in(entry: Event) -> str:
    """The names of a depot's token have a prefix."""
    return entry.get("key", "").rpartition(":")[2]


class Judge:
    def __init__(self, events: list[Event]) -> None:
        self.events, self.of_table = grouped(events, "op"), grouped(events, "op", "table")
        self.findings: dict[str, list[str]] = collections.defaultdict(list)
        self.counts: collections.Counter[str] = collections.Counter()
        for last in self.events["history"]:
            model, told = self.writes(last["table"], last["versions"])
            self.reads(last["table"], model, told)
            self.followers(last["table"], model)
        for topic in TOPICS:
            self.topic(topic)
        self.the_rest()

    def check(self, kind: str, holds: object, *detail: object) -> bool:
        self.counts[kind] += 1
        if not holds:
            self.findings[kind].append(str(detail)[:900])
        return bool(holds)

    def chain(self, table: str, history: list[Event]) -> None:
        self.check("broken-chain", [(v["version"], v["parent"]) for v in history] == [(n + 1, n) for n in range(len(history))], table)
        for e in self.of_table["copied", table]:
            self.check("promotion-changes-history", e["versions"] == history[:len(e["versions"])], table)

    def writes(self, table: str, history: list[Event]) -> tuple[Model, Highest]:
        """Returns the table's model, and the versions that have been acknowledged."""
        self.chain(table, history)
        sent, attempts = {e["name"]: e for e in self.of_table["send", table]}, grouped(self.of_table["attempt", table], "name")
        model, landed, sizes = Model(table), {}, {}
        for v in history:
            for entry in [v] if v["kind"] == "delete" else v["writes"]:
                name = name_in(entry)
                if v["node"] == "replay" and name not in sent and entry.get("rows") == 0:
                    continue  # docs/reference/restore.md: a replay may land an empty append where a delete was under way.
                if not self.check("write-of-no-one", name in sent, table, v) or not self.check("write-doubled", name not in landed, table, name):
                    continue
                write, landed[name] = sent[name], v["version"]
                if "batch" in write:
                    model.batches.append(v["version"])
                elif "rows" in write:
                    model.append(v["version"], write["rows"])
                sizes[name] = write.get("batch") or (len(write["rows"]) if "rows" in write else model.delete(v["version"], write))
                self.check("miscounted", entry.get("removed", entry.get("rows")) == sizes[name], table, entry, sizes[name])
        told = []
        for name, write in sent.items():
            tries = attempts[name]
            acknowledged = [t for t in tries if t["status"] == 200]
            if any(write["as"] not in (None, row[1]) for row in write.get("rows", [])):
                self.check("depot-wrote-anothers-row", name not in landed and all(t["status"] in (403, *UNSURE, *LATER) for t in tries), write, tries)
                continue
            # A delete that spans a restore may get 409: see docs/recovery.md.
            self.check("conflict-or-refusal", all(t["status"] in (200, *UNSURE, *LATER) or t["status"] == 409 and "rows" not in write and self.forgets() for t in tries), tries)
            if name in landed:
                self.check("refused-write-landed", not tries or any(t["status"] in (200, *UNSURE) for t in tries), tries)
            if acknowledged and self.check("write-lost", name in landed, tries):
                self.check("told-another-version", all((t["answer"]["version"], t["answer"]["rows"]) == (landed[name], sizes[name]) for t in acknowledged), tries, landed[name])
                self.check("two-originals", sum(not t["answer"]["duplicate"] for t in acknowledged) <= 1, tries)
                self.check("duplicate-of-nothing", not acknowledged[0]["answer"]["duplicate"] or sum(t["status"] in (200, *UNSURE) for t in tries) > 1, tries)
                told.append((min(t["end"] for t in acknowledged), landed[name]))
        for e in self.of_table["resent", table]:
            self.check("resent-write-is-missing", e["name"] in landed, e, attempts[e["name"]])
        highest = Highest(told)
        for name, version in landed.items():
            self.check("write-before-an-earlier-one", version > highest.before(sent[name]["begin"]), table, name, version)
        return model, highest

    def forgets(self) -> bool:
        return any(e["kind"] == "the catalog forgets" for e in self.events["fault"])

    def reads(self, table: str, model: Model, told: Highest) -> None:
        seen = Highest((e["end"], e["version"]) for e in self.of_table["read", table])
        for e in self.of_table["read", table]:
            ask, about = e["ask"], {word: value for word, value in e.items() if word != "rows"}
            if "version" in ask:
                self.check("read-another-version", e["version"] == ask["version"], about)
            else:
                self.check("stale-read", e["version"] >= max(told.before(e["begin"]), seen.before(e["begin"])), about)
            if e["as"]:
                self.check("depot-read-anothers-row", all(row[1] == e["as"] for row in e["rows"]), about)
            kind = "newest" if "newest" in ask else "old-version" if "version" in ask else "lookup" if ask.keys() & {"parcels", "id"} else "scan"
            wanted = model.shown(e["version"], ask, e["as"])
            if not self.check(f"wrong-{kind}", sorted(e["rows"]) == wanted):
                self.findings[f"wrong-{kind}"][-1] = f"{about} lacks {[r for r in wanted if r not in e['rows']][:5]}, and has {[r for r in e['rows'] if r not in wanted][:5]}"
        for e in self.of_table["unread", table]:
            erased = e["status"] == 410 and "version" in e["ask"] and table not in QUIET
            self.check("read-refused", e["status"] in (0, 504, *LATER) or erased, e)
        for e in self.of_table["loaded-rows", table]:
            self.check("wrong-loaded-rows", e["ranges"] == model.loaded_ids(e["version"]), table, e["version"])

    def followers(self, table: str, model: Model) -> None:
        """A follower gets every appended row in order, even one that is deleted a moment later. Only its last version may be cut short."""
        versions = [entry.landed for entry in model.entries]
        for e in self.of_table["followed", table]:
            due = (entry for entry in model.entries[bisect.bisect_right(versions, e["after"]):] if e["as"] in (None, entry.row[1]))
            wanted = [(entry.landed, entry.row) for entry in itertools.islice(due, len(e["rows"]))]
            got = list(zip(e["versions"], e["rows"], strict=True))
            self.check("wrong-follower", got == wanted, table, e["client"], e["after"], next(((a, b) for a, b in itertools.zip_longest(got, wanted) if a != b), None))

    def topic(self, topic: str) -> None:
        def of(op: str) -> list[Event]:
            return [e for e in self.events[op] if e.get("topic", "events") == topic]
        sent, places = {e["id"]: e["key"] for e in of("record")}, {}
        produced = [e for e in of("produced") if self.check("produce-failed", not e["error"], e) and e["offset"] is not None and e["offset"] >= 0]
        for stream, own in grouped(produced, "client", "partition").items():
            offsets = [e["offset"] for e in sorted(own, key=lambda e: e["id"])]
            self.check("records-out-of-order", offsets == sorted(set(offsets)), topic, stream)
        at: dict[int, dict[int, list[Any]]] = collections.defaultdict(dict)
        noted = [(e["partition"], [e["offset"], e["key"], e["id"]]) for e in produced] + [(e["partition"], e["record"]) for e in of("consumed")]
        for partition, record in noted + [(e["partition"], record) for e in of("fetched") for record in e["records"]]:
            offset, key, n = record
            self.check("record-not-as-sent", sent.get(n) == key, topic, partition, record)
            self.check("record-in-two-places", places.setdefault(n, (partition, offset)) == (partition, offset), topic, partition, record, places[n])
            self.check("two-records-at-an-offset", at[partition].setdefault(offset, record) == record, topic, partition, record)
        for partition, records in at.items():
            self.partition(topic, records, {op: [e for e in of(op) if e["partition"] == partition] for op in ("fetched", "consumed", "consumed before", "purge", "purged")}
                           | {"produced": [e for e in produced if e["partition"] == partition]})
        for name, own in grouped(of("consumed") + self.events["assigned"], "client").items():
            positions: dict[int, int] = {}
            for e in sorted(own, key=lambda e: e["end"]):
                if e["op"] == "assigned":
                    positions.clear()
                else:
                    self.check("consumer-went-back", positions.get(e["partition"], -1) < e["record"][0], name, e)
                    positions[e["partition"]] = e["record"][0]

    def partition(self, topic: str, records: dict[int, list[Any]], events: dict[str, list[Event]]) -> None:
        """A record may be missing once a purge of it has begun, or if it has a successor in a compacted topic."""
        offsets, told = sorted(records), Highest((e["end"], e["offset"]) for e in events["produced"])
        may_be_purged, purged = Highest((e["begin"], e["offset"]) for e in events["purge"]), Highest((e["end"], e["offset"]) for e in events["purged"])
        newest = set({records[offset][1]: offset for offset in offsets}.values())

        def due(first: int, end: float, time: float) -> list[int]:
            among = offsets[bisect.bisect_left(offsets, max(first, may_be_purged.before(time))):bisect.bisect_left(offsets, end)]
            return [offset for offset in among if TOPICS[topic] == "delete" or offset in newest]
        for e in events["fetched"]:
            about, had = {word: value for word, value in e.items() if word != "records"}, {record[0] for record in e["records"]}
            if e["code"] == OUT_OF_RANGE:
                self.check("fetch-out-of-range", e["offset"] < may_be_purged.before(e["end"]), about)
            elif not e["code"]:
                self.check("fetch-skipped", not (lacking := set(due(e["offset"], e["next"], e["end"])) - had), about, lacking)
                self.check("fetched-a-purged-record", min(had, default=math.inf) >= purged.before(e["begin"] - PURGE_SECONDS), about)
                self.check("stale-high-watermark", e["high"] > told.before(e["begin"]) or told.before(e["begin"]) < e["offset"], about, told.before(e["begin"]))
        last = {record[0] for e in events["fetched"] if e.get("last") for record in e["records"]}
        self.check("record-lost", not (lacking := set(due(0, math.inf, math.inf)) - last), topic, sorted(lacking)[:5])
        consumed = {e["record"][0] for e in events["consumed"]} | {e["record"][0] for e in events["consumed before"] if records.get(e["record"][0]) == e["record"]}
        self.check("group-missed-a-record", not (lacking := set(due(0, math.inf, math.inf)) - consumed), topic, len(lacking), sorted(lacking)[:5])

    def the_rest(self) -> None:
        for e in self.events["revoked"]:
            self.check("revoked-token-works", e["status"] in (0, 401, *LATER), e)
        for e in self.events["flushed"]:
            self.check("producer-stuck", not e["left"], e)
        for e in self.events["verdict"]:
            self.check(e["kind"], e["holds"], e["detail"])
        for e in self.events["exit"] + self.events["undrained"]:
            self.check("part-" + e["op"], False, e)

    def unplayed(self) -> list[str]:
        """What the run has not met, although it is meant to."""
        met = {name for e in self.events["metrics"] for name in e["positive"]} | {kind for kind, count in self.counts.items() if count}
        met |= {"erasure" for e in self.of_table["unread", LARGE] if e["status"] == 410}
        wanted = ["turntable_lookup_index_bytes", "turntable_unfolded_swaps", "erasure", "depot-wrote-anothers-row", "depot-read-anothers-row",
                  "wrong-lookup", "wrong-newest", "wrong-follower", "fetch-skipped", "consumer-went-back"]
        return [name for name in wanted if name not in met]

    def operations(self) -> dict[str, int]:
        e = self.events
        return {"faults": len(e["fault"]), "acknowledged writes": len({(a["table"], a["name"]) for a in e["attempt"] if a["status"] == 200}), "attempts": len(e["attempt"]),
                "reads": len(e["read"]), "followed rows": sum(len(f["rows"]) for f in e["followed"]), "records": len(e["produced"]), "consumed": len(e["consumed"]),
                "fetches": len(e["fetched"]), "purges": len(e["purged"]), "checks": sum(self.counts.values())}

    def report(self) -> str:
        lines = [f"faults: {dict(collections.Counter(e['kind'] for e in self.events['fault']))}", f"checks: {dict(self.counts)}",
                 f"at work: {sorted({name for e in self.events['metrics'] for name in e['positive']})}"]
        return "\n".join(lines + [f"BROKEN {kind} ({len(found)}):\n  " + "\n  ".join(found[:3]) for kind, found in self.findings.items()])


if __name__ == "__main__":
    verdict = Judge([json.loads(line) for line in pathlib.Path(sys.argv[1]).read_text().splitlines()])
    print(verdict.report(), verdict.operations(), sep="\n")
    sys.exit(bool(verdict.findings))
