"""Judges the record of the combined history. It builds each table from the scribe's changes and the history, checks those against what was sent and
acknowledged, works out for itself what each delete, expiry and statement removes, and holds every answer to that model."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import bisect
import collections
import json
import re
import sys

import numpy as np
from _consumer_errors import AFTERMATH, is_excused, is_excused_for_kafka_python
from _record_rows import *

NEVER, ROUND, UNSURE = 1 << 40, 10**6, (0, 500, 502, 504)


def takes_the_name(alter):
    """Whether an alteration drops or renames its table."""
    return alter["path"] == f"/v1/tables/{alter['table']}" and (alter["method"] == "DELETE" or "name" in alter["body"])


class Model:
    def __init__(self, judge, name):
        self.judge, self.name, self.keyed, self.check = judge, name, name in KEYED, judge.check
        of = lambda op: [event for event in judge.events[op] if event["table"] == name]
        self.of, self.history, self.seen = of, {}, []
        for event in of("history"):
            for entry in event["versions"]:
                known = self.history.setdefault(entry["version"], entry)
                same = lambda one: (one["kind"], one.get("removed"), [(write["key"], write["rows"]) for write in one["writes"]])
                self.check("B2", "history-forked", same(known) == same(entry) and entry["parent"] == entry["version"] - 1, lambda: f"{name} {known} {entry}")
        changes, mark = collections.defaultdict(list), judge.start["first"][name]
        for event in [event for event in of("follow") if event["client"].startswith("scribe") and event["marks"]]:
            count, mark = event["marks"][-1]
            for token, version in zip(event["got"][:count], event["versions"]):
                changes[version].append(token)
        self.head = min(mark, next(version for version in range(1, NEVER) if version not in self.history) - 1)
        self.whole = self.head == max(self.history)
        self.token = np.array([token for version in range(self.head + 1) for token in changes[version]], np.int64)
        self.landed = np.array([version for version in range(self.head + 1) for _ in changes[version]], np.int64)
        values = [fields(name, int(token), judge.origin) if token > 0 else (*of_removal(int(token)), None, None, None, None) for token in self.token]
        self.columns = {column: np.array([np.nan if row[i] is None else int(row[i][1:]) if column == "s" else row[i] for row in values], float) for i, column in enumerate(("k", "z", "ts", "g", "x", "s", "at"))}
        self.index = {int(token): i for i, token in enumerate(self.token) if token > 0}
        self.check("B1", "row-landed-twice", len(self.index) == (self.token > 0).sum(), lambda: f"{name} {[token for token, n in collections.Counter(self.token[self.token > 0].tolist()).items() if n > 1][:5]}")
        count = len(values)
        self.born, self.died, self.taken, self.expired = self.landed.copy(), np.full(count, NEVER), np.full(count, NEVER), np.full(count, NEVER)
        self.position, self.partition, self.timestamp, self.header = np.full(count, -1), np.full(count, -1), np.zeros(count, np.int64), np.zeros(count, np.int64)
        self.brought = np.zeros(count, bool)  # the tombstones of deletes and expiries
        self.key = (self.columns["k"] * 1000 + self.columns["z"]).astype(np.int64)
        self.times = [micros(self.history[version]["time"]) / 1e6 for version in range(1, self.head + 1)]
        self.place(changes)
        self.replay()
        self.doubted = self.doubt()

    def place(self, changes):
        name, origin, check = self.name, self.judge.origin, self.check
        writes, records = {event["key"]: event for event in self.of("write")}, {event["first"]: event for event in self.of("record")}
        self.version_of, told, self.statement_at, self.kafka_version = {}, {}, {}, {}
        for event in self.of("produced"):
            check("K2", "record-failed", not event["error"], lambda: f"{event}")
            if not event["error"] and check("K3", "offset-not-told", event["offset"] is not None and event["offset"] >= 0, lambda: f"{event}"):
                check("K3", "two-records-told-one-offset", event["offset"] % ROUND not in told, lambda: f"{event} {told[event['offset'] % ROUND]}")
                told[event["offset"] % ROUND] = records[event["first"]] | {"acked": event["end"]}
        statements = {key: event for event in self.of("statement") for commit in event["commits"] for key in commit["keys"]}
        position, row, order, self.position_after = 0, 0, {}, [0]
        for version in range(1, self.head + 1):
            entry, start = self.history[version], row
            for key in [entry.get("key", "")] + [write["key"] for write in entry["writes"]]:
                if found := statements.get(next(iter(re.findall(r"^:iceberg/[^/]*/(-?\d+)", key)), None)):
                    check("E3", "commit-landed-twice", found.setdefault("version", version) == version, lambda: f"{found}")
                    self.statement_at[version] = found
            for write in entry["writes"]:
                got, size, shown = self.token[row:row + write["rows"]].tolist(), write["rows"] + write.get("rejected", 0), lambda: f"{name} version {version} {write}"
                self.position[row:row + len(got)], self.timestamp[row:row + len(got)] = range(position, position + len(got)), micros(entry["time"]) // 1000
                if entry["kind"] in ("delete", "expire"):
                    self.brought[row:row + len(got)] = True
                elif sent := writes.get(write["key"]):
                    check("B1", "write-landed-twice", self.version_of.setdefault(write["key"], version) == version, shown)
                    check("W1", "write-has-other-rows", got == [token_of(name, rid, origin) for rid in range(sent["first"], sent["first"] + sent["count"])], shown)
                    check("W19", "rejects-miscounted", write.get("rejected", 0) == sent["bad"], shown)
                    check("B2", "landed-before-it-began", self.times[version - 1] > sent["begin"] - 1 or entry["node"] == "restore", shown)
                elif write["key"].startswith("kafka-"):
                    check("K3", "history-has-another-offset", write.get("offset", -1) % ROUND == position, shown)
                    batch, at = [(offset, told[offset]) for offset in range(position, position + size) if offset in told], row
                    self.partition[row:row + len(got)] = int(write["key"].split("-")[2])
                    if batch and sum(one["count"] + one["bad"] for _, one in batch) == size:
                        wanted = [token_of(name, rid, origin, one["tombstone"]) for _, one in batch for rid in range(one["first"], one["first"] + one["count"])]
                        check("K3", "told-offsets-have-other-rows", got == wanted and batch[-1][0] == position + len(batch) - 1, lambda: f"{shown()} {got[:5]} {wanted[:5]}")
                        for offset, one in batch:
                            self.position[at:at + one["count"]], self.timestamp[at:at + one["count"]], self.header[at:at + one["count"]] = offset, one["timestamp"], one["first"]
                            at, stream, one["placed"] = at + one["count"], (one["client"], one["partition"]), True
                            check("K2", "records-out-of-order", order.get(stream, 0) <= one["begin"] and one["partition"] == int(write["key"].split("-")[2]), shown)
                            order[stream] = one["begin"]
                            self.seen.append((one["acked"], version))
                    else:
                        self.position[row:row + len(got)] = -1
                        check("K3", "batch-told-in-part", not batch, lambda: f"{shown()} {batch[:3]}")
                else:
                    check("B1", "write-of-nobody", write["key"].startswith(":iceberg") or not size, shown)
                position, row = position + size, row + write["rows"]
            self.position_after.append(position)
            if not check("R11", "scribe-and-history-differ", row - start == len(changes[version]), lambda: f"{name} {entry} has {len(changes[version])} changes"):
                raise SystemExit(self.judge.report())
        for offset, one in told.items():
            check("K1", "acknowledged-record-missing", one.get("placed") or not self.whole, lambda: f"{offset} {one}")
        attempts = collections.defaultdict(list)
        for event in self.of("append"):
            attempts[event["key"]].append(event)
            check("B5", "write-refused-for-good", event["status"] in (200, 404, 429, 503, *UNSURE), lambda: f"{event}")
        for key, some in attempts.items():
            acks, version = [event for event in some if event["status"] == 200], self.version_of.get(key)
            for ack in acks:
                self.seen.append((ack["end"], ack["answer"]["version"]))
                check("B1", "acknowledged-in-another-version", ack["answer"]["version"] == version or ack["answer"]["version"] > self.head and not self.whole, lambda: f"{ack} is in {version}")
                check("W2", "wrong-count", ack["answer"].get("uncounted") or ack["answer"]["rows"] == writes[key]["count"], lambda: f"{ack}")
            check("W2", "two-first-landings", sum(not ack["answer"]["duplicate"] for ack in acks) <= 1, lambda: f"{acks}")
            check("W7", "refused-write-landed", not version or acks or any(event["status"] in UNSURE for event in some), lambda: f"{some}")
        for op in "read", "describe", "follow":
            self.seen += [(event["end"], event["version"]) for event in self.of(op) if event.get("status", 200) == 200 and event.get("version")]
        self.seen += [(event["end"], event["answer"]["version"]) for op in ("delete", "alter") for event in self.of(op) if event["status"] == 200]
        self.seen += [(commit["end"], event["version"]) for event in self.of("statement") for commit in event["commits"] if commit["status"] in (200, 204) and "version" in event]
        self.seen.sort()
        self.floors = np.maximum.accumulate([0] + [version for _, version in self.seen])
        for key, version in self.version_of.items():
            check("B2", "ordered-before-an-earlier-acknowledgment", version > self.floor(writes[key]["begin"]), lambda: f"{writes[key]} in {version}")

    def floor(self, time):
        """The newest version of which anyone had been told by then."""
        return int(self.floors[bisect.bisect_left(self.seen, (time, 0))])

    def ceiling(self, time):
        return bisect.bisect_right(self.times, time + 0.05)

    def matches(self, where):
        mask = np.ones(len(self.token), bool)
        for column, op, value in where:
            values, value = self.columns[column], int(value[1:]) if column == "s" else value
            mask &= np.isnan(values) if op == "is" else np.isin(values, value) if op == "in" else ~np.isnan(values) & getattr(values, f"__{op}__")(value)
        return mask

    def doubt(self):
        """When each row may first have gone in a version beyond the model's. A scribe that an outage has put behind erasure can't go on, so the model ends there."""
        doubted, deletes = np.full(len(self.token), np.inf), {event["key"]: event["where"] for event in self.of("delete")}
        for entry in [entry for version, entry in self.history.items() if version > self.head]:
            if self.keyed:  # Any row may have been superseded.
                hit = slice(None)
            elif not entry.get("removed"):
                continue
            elif entry["kind"] == "expire":
                hit = self.columns["at"] < micros(entry["older_than"])
            else:
                wheres = [deletes[entry["key"]]] if entry.get("key") in deletes else [event["where"] for event in self.of("statement") if event["kind"] != "insert"]
                hit = np.any([self.matches(where) for where in wheres], axis=0)
            doubted[hit] = np.minimum(doubted[hit], micros(entry["time"]) / 1e6)
        return doubted

    def shown(self, version):
        return (self.born <= version) & (version < self.died)

    def replay(self):
        check, deletes, audits = self.check, collections.defaultdict(list), {event["version"]: event["got"] for event in self.of("audit")}
        for event in self.of("delete"):
            deletes[event["key"]].append(event)
        standing, floors, row, landed = {}, {}, 0, {}
        ranks = np.nan_to_num(self.columns["ts"], nan=-1e9) if self.name == DATED else np.zeros(len(self.token))
        for version in range(1, self.head + 1):
            entry, gone, statement = self.history[version], None, self.statement_at.get(version)
            removed, shown, end = entry.get("removed", 0), lambda: f"{self.name} {str(entry)[:500]}", int(np.searchsorted(self.landed, version, "right"))
            if statement and statement["kind"] != "insert":
                match, before = self.matches(statement["where"]), self.shown(version - 1)
                options = [(load, match & self.shown(load)) for load in sorted(set(statement["loads"]), reverse=True) if load < version]
                if not check("E3", "commit-before-its-load", options, lambda: f"{shown()} {statement}"):
                    raise SystemExit(self.judge.findings)
                load, read = next((one for one in options if (one[1] & before).sum() == removed), options[0])
                gone, about = read & before, lambda: f"{shown()} {statement} read {read.sum()}, of which {gone.sum()} were left"
                check("E3", "statement-removed-other-rows", gone.sum() == removed, about)
                check("E1", "statement-read-a-stale-version", load >= self.floor(statement["begin"]), about)
                if statement["kind"] != "delete":
                    check("E5", "update-landed-on-changed-rows", gone.sum() == read.sum(), about)
                    check("E3", "update-added-other-rows", sorted(self.token[row:end].tolist()) == sorted((self.token[read] % TAG + statement["tag"] * TAG).tolist()), about)
                else:
                    check("E5", "delete-passed-over-an-updated-row", not any(self.history[int(at)]["kind"] == "update" for at in self.died[read & ~before]), about)
                    check("E9", "delete-added-rows", self.brought[row:end].all(), about)
                if self.keyed:
                    removed_ranks = dict(zip(self.key[gone].tolist(), ranks[gone].tolist(), strict=True))
                    written = np.flatnonzero((self.landed > load) & (self.landed < version) & ~self.brought & np.isin(self.key, self.key[read]))
                    have_lost = all(self.token[i] > 0 and ranks[i] < removed_ranks.get(self.key[i], -np.inf) for i in written)
                    check("Y9", "statement-missed-a-write", have_lost, about)
                elif statement["engine"] in ("pyiceberg", "spark") and not self.judge.start.get("isolation"):
                    self.judge.remarks["serializable statement landed beside matching new rows (known)"] += bool((match & before & ~read).any())
            elif statement:
                check("E4", "insert-added-other-rows", set(statement["rids"]) <= set(self.token[row:end].tolist()), lambda: f"{shown()} {statement}")
            elif entry["kind"] == "delete" and entry.get("key") in deletes:
                gone = self.matches(deletes[entry["key"]][0]["where"]) & self.shown(version - 1)
                check("T10", "delete-miscounted", gone.sum() == removed, lambda: f"{shown()} should remove {gone.sum()}: {deletes[entry['key']][0]}")
                check("T12", "delete-landed-twice", landed.setdefault(entry["key"], version) == version, shown)
            elif entry["kind"] == "expire" and removed:
                gone = (self.columns["at"] < micros(entry["older_than"])) & self.shown(version - 1)
                check("T17", "expired-too-young", micros(entry["older_than"]) <= micros(entry["time"]) - KEEP * 10**6 + 50_000, shown)
                if not self.keyed:
                    check("T17", "expired-more-than-were-old", gone.sum() >= removed, shown)
                    gone &= np.cumsum(gone) <= removed
                else:
                    gone &= np.isin(self.key, self.key[row:end])
                    check("T17", "expiry-took-other-rows-than-it-says", gone.sum() == removed and not np.isin(self.token[gone], audits.get(version, [])).any(), lambda: f"{shown()} {gone.sum()}")
                self.expired[gone] = version
            elif removed and entry["kind"] != "settle":
                check("T9", "removal-of-nobody", False, shown)
            if gone is not None and self.keyed and entry["kind"] != "update":
                check("P144", "tombstones-are-not-of-the-removed-keys", sorted(self.key[row:end]) == sorted(self.key[gone]) and (self.token[row:end] < 0).all(), shown)
                for i in range(row, end):  # That of a Kafka record is in its partition, with a header and a time of its own.
                    for former in np.flatnonzero(gone & (self.key == self.key[i]) & (self.partition >= 0)):
                        self.partition[i], self.header[i] = self.partition[former], -1
            if gone is not None:
                self.died[gone] = version
                self.taken[gone] = version if entry["kind"] != "update" else NEVER
            for i in range(row, end) if self.keyed else ():
                key = self.key[i]
                held = standing.get(key)
                held = held if held is not None and self.died[held] == NEVER else None
                highest = floors.get(key, -1e9) if held is None else ranks[held]
                rank = highest if self.token[i] < 0 and np.isnan(self.columns["ts"][i]) else ranks[i]
                if rank >= highest and held is not None:
                    self.died[held] = version
                if self.token[i] < 0:
                    floors[key] = max(floors.get(key, -1e9), rank)
                if self.token[i] > 0 and rank >= highest:
                    standing[key] = i
                else:
                    self.died[i] = version
            row = end
        self.last = self.head
        for key, some in deletes.items():
            for event in some:
                if event["status"] == 200 and event["answer"]["version"] <= self.head:
                    check("T12", "delete-told-otherwise", (event["answer"]["version"], event["answer"]["rows"]) == (landed.get(key), self.history[event["answer"]["version"]].get("removed", 0)), lambda: f"{event}")
                check("T11", "delete-refused-for-good", event["status"] in (200, 400, 404, 429, 503, *UNSURE), lambda: f"{event}")
            check("W7", "refused-delete-landed", key not in landed or any(event["status"] in (200, *UNSURE) for event in some), lambda: f"{some}")
        for event in self.of("statement"):
            for keys, body in {(tuple(commit["keys"]), commit.get("body")) for commit in event["commits"][-1:]}:  # PyIceberg tries again under the same name.
                statuses = {commit["status"] for commit in event["commits"] if commit.get("body") == body}
                entry = self.history.get(event.get("version"), {"writes": []})
                has = any(key in name for key in keys for name in [entry.get("key", "")] + [write["key"] for write in entry["writes"]])
                check("E3", "commit-verdict-untrue", (not statuses & {400, 404, 409} if has else not statuses & {200, 204} or not self.whole), lambda: f"{event}")
            if event["kind"] == "insert":
                self.judge.remarks["insert got 409 (known where the table was renamed)"] += any(commit["status"] == 409 for commit in event["commits"])
            elif not event["error"] and not event["commits"] and event["loads"] and max(event["loads"]) <= self.last:
                check("E1", "statement-found-no-rows", any(not (self.matches(event["where"]) & self.shown(load)).any() for load in event["loads"]), lambda: f"{event}")

    def differ(self, got, wanted):
        describe = lambda token: (token, *(int(array[self.index[token]]) for array in (self.landed, self.died, self.taken))) if token in self.index else token
        return f"got {len(got)}, wanted {len(wanted)}; extra (token, landed, died, taken) {[describe(one) for one in list(set(got) - set(wanted))[:4]]}, missing {[describe(one) for one in list(set(wanted) - set(got))[:4]]}"

    def between(self, got, must, may):
        """Whether got is in order, has all of must, and only some of may."""
        at, tokens = 0, self.token[may].tolist()
        if collections.Counter(self.token[must].tolist()) - collections.Counter(got):
            return False
        for token in got:
            while at < len(tokens) and tokens[at] != token:
                at += 1
            if at == len(tokens):
                return False
            at += 1
        return True

    def reads(self):
        check, brief = self.check, lambda event: {key: value for key, value in event.items() if key not in ("got", "versions", "ids", "marks", "records")}
        settings, epoch = self.judge.start["settings"], self.judge.start["epoch"]
        least = ((max(120, int(settings["erase_within"][:-1]) // (epoch * 1.25 + 1)) - 100) // 3 - 1) * epoch if settings else 1e9  # at most one period
        for event in self.of("read"):
            if event["status"] != 200:
                asked = event.get("q_version") or event.get("q_after") or 0
                check("R1", "read-failed", event["status"] in (0, 404, 409, 410, 429, 503) or event["status"] == 400 and re.search("column|no version from", event["error"]), lambda: f"{event}")
                if event["status"] == 410 and 0 < asked < self.head and not event.get("q_as_of") and not (event.get("q_after") is not None and event.get("q_version")):
                    check("T22", "erased-early", event["end"] - self.times[asked] > least, lambda: f"{event}, {event['end'] - self.times[asked]:.1f} s after its successor")
                continue
            version, after = event["version"], event.get("q_after")
            if event.get("q_as_of"):
                time = micros(event["q_as_of"]) / 1e6
                check("R7", "as-of-another-version", version >= self.head or self.times[version - 1] <= time and (time < self.times[version] or version >= self.floor(event["begin"])), lambda: f"{brief(event)}")
            elif not event.get("q_version"):
                check("B3", "stale-read", version >= self.floor(event["begin"]), lambda: f"{brief(event)} after {self.floor(event['begin'])}")
            if version > self.last:
                continue
            scope = self.matches(event["where"]) & (self.landed <= version) & (self.landed > (after or 0))
            scope[:event.get("q_from_row") or 0] = False
            if self.keyed and after is not None:
                may = scope & (self.taken > version) & ~(self.brought & (after == 0))
                struck = self.key[(self.taken <= version) & (self.taken > after)]
                must = may & ((self.token < 0) | self.shown(version) | ~np.isin(self.key, struck) & (self.name != DATED))
                kind = "Y6", "changes-differ"
            else:
                must = may = scope & self.shown(version)
                kind = ("R10", "resumed-read-differs") if event.get("q_from_row") else ("R5", "earlier-version-differs") if event.get("q_version") else ("Y3", "keyed-read-differs") if self.keyed else ("R1", "read-differs")
            limit, got = event.get("q_limit"), event["got"]
            kind = ("R4", f"{event['format']}-differs") if "format" in event else kind
            if event.get("q_partial"):
                must, kind = must & (self.died > self.ceiling(event["end"] - least)) & (self.doubted > event["end"] - least), ("R6", "partial-read-differs")
            if must is may:
                check(*kind, got == self.token[must][:limit].tolist(), lambda: f"{brief(event)} {self.differ(got, self.token[must][:limit].tolist())}")
            else:
                if limit and len(got) == limit:
                    must = must & False
                check(*kind, self.between(got, must, may), lambda: f"{brief(event)} must: {self.differ(got, self.token[must].tolist())} may: {self.differ(got, self.token[may].tolist())}")
            if event.get("ids"):
                check("R10", "row-id-differs", self.token[event["ids"]].tolist() == got, lambda: f"{brief(event)}")
        for event in self.of("describe"):
            check("B3", "stale-description", event["version"] >= self.floor(event["begin"]), lambda: f"{event}")
            if event["version"] <= self.last:
                rows = self.shown(event["version"]).sum()
                check("Y12" if self.keyed else "R17", "description-miscounts", event["rows"] == rows or event["at_most"] and event["rows"] > rows, lambda: f"{event} has {rows}")
        for event in [event for event in self.of("follow") if event["marks"] and event["marks"][-1][1] <= self.last and not event["client"].startswith("scribe")]:
            match, (count, mark), after = self.matches(event["where"]), event["marks"][-1], event["after"]
            first = self.token[match & self.shown(event["version"])].tolist() if after is None else []
            later = match & (self.landed > (event["version"] if after is None else after))
            wanted = first + self.token[later & (self.landed <= mark)].tolist()
            check("R11" if after is None else "R12", "follower-differs", event["got"][:count] == wanted, lambda: f"{brief(event)} {self.differ(event['got'][:count], wanted)}")
            versions = self.landed[later]
            check("R13", "mark-untrue", all(count >= len(first) + np.searchsorted(versions, mark, "right") for count, mark in event["marks"]), lambda: f"{brief(event)}")
        for event in [event for event in self.of("increment") if event["version"] <= self.last]:
            new = (self.landed > event["after"]) & (self.landed <= event["version"])
            must = new & (self.died > (event["version"] if self.keyed else self.ceiling(event["end"] - least))) & (self.keyed | (self.doubted > event["end"] - least))
            check("Y10" if self.keyed else "E18", "incremental-read-differs", len(set(event["got"])) == len(event["got"]) and set(self.token[must].tolist()) <= set(event["got"]) <= set(self.token[new].tolist()),
                  lambda: f"{brief(event)} {self.differ(event['got'], self.token[new].tolist())}")
        for event in self.of("query"):
            low, high = (event["version"],) * 2 if event["version"] else (0 if "published" in event["base"] else self.floor(event["begin"]), self.ceiling(event["end"]))
            if high > self.last or high == self.head and not self.whole:
                continue
            match, rows = self.matches(event["where"]), [self.index.get(token, -1) for token in event["got"]]
            versions = np.arange(max([low, *self.born[rows]]), min([high + 1, *self.died[rows]]))
            counts = np.searchsorted(np.sort(self.born[match]), versions, "right") - np.searchsorted(np.sort(self.died[match]), versions, "right")
            check("E21" if "published" in event["base"] else "E17" if event["version"] else "E1", f"{event['engine']}-query-is-of-no-version",
                  -1 not in rows and len(set(rows)) == len(rows) and match[rows].all() and (counts == len(rows)).any(),
                  lambda: f"{brief(event)} versions {low} to {high}: {self.differ(event['got'], self.token[match & self.shown(low)].tolist())}")

    def consumers(self):
        check, name, at = self.check, self.name, collections.defaultdict(list)
        for i, position in enumerate(self.position.tolist()):
            at[position].append(i)
        had, partitions = collections.defaultdict(lambda: np.zeros(len(self.token), bool)), {}
        for event in self.judge.events["consumed"] + self.of("stretch"):
            lapsed = self.ceiling(event.get("begin", event["end"] - 30) - 10.5)
            for topic, partition, offset, timestamp, key, header, got in event["records"]:
                if topic != name or not (rows := at.get(offset % ROUND)):
                    check("C1", "record-at-no-position", topic != name or offset % ROUND >= self.position_after[-1] or -1 in at, lambda: f"{event['client']} {topic} {partition} {offset} {got}")
                    continue
                shown, first = lambda: f"{event['client']} at {event['end']}: {topic}/{partition}/{offset} {timestamp} {key} {header} {got}; wanted {self.token[rows]} {self.timestamp[rows]} {self.partition[rows]} died {self.died[rows]}", rows[0]
                wanted = self.token[rows].tolist()
                check("C1", "record-differs", got == wanted or [token for token in wanted if token in got] == got and all(self.died[i] < NEVER or self.doubted[i] < event["end"] or self.token[i] < 0 or self.last < self.head for i in rows if self.token[i] not in got), shown)
                check("C1" if self.header[first] else "C3", "record-has-another-time-or-header",
                      (timestamp == self.timestamp[first] or header == -1 and timestamp <= self.timestamp[first] + 1000) and (header or 0) == self.header[first], shown)
                check("C1", "record-in-two-partitions", self.partition[first] in (-1, partition), shown)
                if not self.keyed:
                    check("C4", "removed-row-delivered-late", all(self.died[self.index[token]] > lapsed for token in got if token in self.index), shown)
                elif not self.header[first]:
                    check("C5", "key-in-two-partitions", partitions.setdefault(self.key[first], partition) == partition and next(iter(json.loads(key).values())) == self.columns["k"][first], shown)
                self.partition[rows] = partition
                had[re.sub(r"\d+", "", event["client"])][rows] = True
        for group in [group for group in ("member", "pythonmember") if group in had]:
            reached = np.array([self.position[had[group] & (self.partition == partition)].max(initial=-1) for partition in range(16)])
            missed = (self.died == NEVER) & np.isinf(self.doubted) & ~had[group] & (self.position >= 0) & (self.position < np.where(self.partition < 0, reached.min(), reached[self.partition]))
            check("C1", "group-passed-over-rows", not missed.any() or self.last < self.head, lambda: f"{group} {name} {missed.sum()}: {self.position[missed][:5]} {self.partition[missed][:5]} in versions {self.landed[missed][:5]}")
            self.judge.remarks[f"rows that {group} had not reached by the end"] += int(((self.died == NEVER) & ~had[group] & ~missed).sum())
        jumped = any(entry["node"] == "restore" for entry in self.history.values()) or any(event["high"] >= ROUND for event in self.of("ends"))
        for event in self.of("ends") + self.of("by-time") + self.of("stretch"):
            low, high, brief = self.floor(event["begin"]), self.ceiling(event["end"]), {key: value for key, value in event.items() if key != "records"}
            if high >= self.last or event.get("offset", 0) >= ROUND or event.get("high", 0) >= ROUND or jumped and event["op"] == "stretch":
                continue
            mine = (self.partition == event["partition"]) & (self.position >= 0)
            there = mine & (self.landed <= low) & (self.died > high)
            if event["op"] == "ends":
                check("C10", "end-before-a-record", event["high"] > self.position[mine & (self.landed <= low)].max(initial=-1), lambda: f"{brief}")
                check("C10", "start-beyond-a-row", event["low"] <= self.position[there].min(initial=NEVER), lambda: f"{brief} {self.position[there].min()}")
            elif event["op"] == "by-time":
                first, rows = self.position[there & (self.header >= 0) & (self.timestamp >= event["when"])].min(initial=NEVER), at.get(event["offset"])
                check("C10", "offset-by-time-too-late", (NEVER if event["offset"] < 0 else event["offset"]) <= first, lambda: f"{brief} wanted {first}")
                check("C10", "offset-by-time-of-no-such-record", event["offset"] < 0 or -1 in at or rows and self.timestamp[rows[0]] >= event["when"] and self.partition[rows[0]] in (-1, event["partition"]),
                      lambda: f"{brief} {rows and (self.timestamp[rows], self.partition[rows])}")
            else:
                offsets, ended = [record[2] for record in event["records"]], event["ended"] or [None]
                reached = ended[1] if ended[0] == "end" else max(offsets, default=0)
                missed = set(self.position[mine & (self.died > high) & (self.position >= event["offset"]) & (self.position < reached)].tolist()) - set(offsets)
                check("C1", "stretch-passed-over-rows", not missed and offsets == sorted(set(offsets)) and min(offsets, default=NEVER) >= event["offset"], lambda: f"{brief} {sorted(missed)[:5]} {offsets[:5]}")
                if ended[0] == "error" and "out of range" in ended[1].lower():
                    onward = max(offsets, default=event["offset"] - 1)
                    # librdkafka hands a late refusal to the partition's next assignment. That is judged by the offset that was refused.
                    if ended[2:] and ended[2] is not None and ended[2] < event["offset"]:
                        onward = ended[2] - 1
                    lost = ((self.partition == event["partition"]) | (self.partition < 0)) & (self.position > onward)
                    check("C9", "out-of-range-with-nothing-removed", (lost & (self.died <= high)).any() or name in EXPIRING and self.position[self.expired <= high].max(initial=-1) > onward, lambda: f"{brief}")
                    check("C9", "out-of-range-with-nothing-expired", (lost & (self.expired <= high)).any(), lambda: f"{brief}")

    def jumps(self):
        """No other table takes a name here. So an offset is its position until the table's first restore, and jumps only there, and forwards."""
        restores = [version for version, entry in sorted(self.history.items()) if entry["node"] == "restore"]
        offsets = {event["offset"] for event in self.of("produced") if not event["error"] and (event["offset"] or 0) > 0}
        offsets |= {record[2] for event in self.judge.events["consumed"] + self.of("stretch") for record in event["records"] if record[0] == self.name}
        jumps = collections.defaultdict(set, {0: {0}})  # by the number of restores before
        for offset in offsets:
            if (version := bisect.bisect_right(self.position_after, offset % ROUND)) <= self.head:
                jumps[bisect.bisect_right(restores, version)].add(offset - offset % ROUND)
        ordered = [jump for era in sorted(jumps) for jump in jumps[era]]
        self.check("P138", "offsets-jumped-by-themselves", len(ordered) == len(jumps) and ordered == sorted(ordered), lambda: f"{self.name}: {dict(jumps)} with restores at {restores[:20]}")


class Judge:
    def __init__(self, events):
        self.events, self.counts, self.findings, self.remarks = collections.defaultdict(list), collections.Counter(), collections.defaultdict(list), collections.Counter()
        for event in events:
            self.events[event["op"]].append(event)
        self.start, self.models = self.events["start"][0], []
        self.origin = self.start["origin"]
        for name in TABLES:
            self.models.append(model := Model(self, name))
            model.reads()
            model.consumers()
            model.jumps()
        for op, promise in ("wrong-value", "F1"), ("exit", "B9"), ("undrained", "A9"):
            for event in self.events[op]:
                self.check(promise, op, False, lambda: f"{event}")
        for event in self.events["member-error"]:
            away = {alter["table"] for alter in self.events["alter"] if takes_the_name(alter) and alter["begin"] <= event["end"] <= alter["end"] + AFTERMATH}
            self.check("P139", "consumer-got-an-error", is_excused(event, self.events["fault"], away), lambda: f"{event}")
        for event in self.events["consumer-error"]:
            self.check("P139", "kafka-python-got-an-error", is_excused_for_kafka_python(event, self.events["fault"]), lambda: f"{event}")
        for event in self.events["verdict"]:
            self.check("O19", event["kind"], event["holds"], lambda: event["detail"])
        for event in self.events["end"]:
            self.check("O10", "verify-fails", not event["verify"], lambda: event["verify"])

    def check(self, promise, kind, holds, detail):
        self.counts[promise, kind] += 1
        if not holds:
            self.findings[promise, kind].append(detail() if len(self.findings[promise, kind]) < 4 else "")
        return holds

    def report(self):
        plain = lambda text: re.sub(r"[0-9a-f-]{12,}|\d+", "N", text)[:210]
        errors = collections.Counter(f"{event['engine']} {event.get('kind', 'query')}: {plain(event['error'])}" for event in self.events["engine-error"] + self.events["statement"] if event["error"])
        promises = collections.Counter()
        for (promise, _), count in self.counts.items():
            promises[promise] += count
        lines = [f"seed {self.start['seed']}: {self.start['flags']} {self.start['settings']} faults={self.start['faults']} origin={self.origin}",
                 "faults: " + ", ".join(f"{fault['begin'] - self.origin:.0f}-{fault['end'] - self.origin:.0f} {fault['kind']}" for fault in self.events["fault"]),
                 "requests: " + json.dumps({op: len(some) for op, some in self.events.items()}), "checks: " + json.dumps(promises), "remarks: " + json.dumps(+self.remarks),
                 *(f"{model.name}: {len(model.token)} rows, judged to {getattr(model, 'last', 0)} of {max(model.history)}: {dict(collections.Counter(entry['kind'] for entry in model.history.values()))}" for model in self.models),
                 "landed statements: " + json.dumps(collections.Counter(f"{event['engine']} {event['kind']}" for event in self.events["statement"] if "version" in event)),
                 "queries: " + json.dumps(collections.Counter(event["engine"] for event in self.events["query"])),
                 *(f"  {count} {text}" for text, count in errors.most_common(14)), *(f"FAILED {event['client']}: {event['error']}" for event in self.events["client-failed"]),
                 *(f"  log {count} {text}" for event in self.events["end"] for text, count in collections.Counter(map(plain, event["warnings"])).most_common(5))]
        return "\n".join(lines + [f"BROKEN {promise} {kind} ({len(found)}): {detail[:1300]}" for (promise, kind), found in self.findings.items() for detail in found[:2]])


if __name__ == "__main__":
    with open(sys.argv[1]) as record:
        print(Judge(map(json.loads, record)).report())
