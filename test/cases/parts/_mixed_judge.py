"""Judges the record of a mixed history against the promises, by their ids in test/independent/promises.md. `python3 _mixed_judge.py RECORD` judges a kept one."""
import base64, collections, json, sys

from _mixed_clients import COLUMNS, EXPIRING, FIXED, RESCUING, STRICT, TRIMMED, UNSURE
from _mixed_consumers import Offsets, grouped
from _mixed_model import ALTERATIONS, NEVER, SLACK, Table, described, seconds, table_id

BOUND = 15
LONGEST_EXCUSED = 60  # seconds; no known issue covers a longer wait
LOSS = "lose the catalog"
RESTORES = "overwrite the catalog", "move the catalog", LOSS, "the catalog forgets"
PAUSES = "pause", "stutter"
OUTAGES = *RESTORES, "kill all nodes", "kill everything"  # no node takes connections
SLEEPER = "kafkapython"  # the one client that may sleep on after those. Its twin, which has the manual's setting, may not
WRONG_STORES = "old store", "empty store"


def lines(text):
    return [json.loads(line) for line in text.splitlines()]


def may_have_landed(attempt):
    return attempt["status"] in UNSURE or 200 <= attempt["status"] < 300 and not attempt["answer"].get("duplicate")


class Judge(Offsets):
    def __init__(self, events):
        self.events = grouped(sorted(events, key=lambda event: event.get("begin", 0)), lambda event: event["op"])
        self.start, self.findings, self.counts, self.longest = self.events["start"][0], collections.defaultdict(list), collections.Counter(), {}
        self.writes = {write["w"]: write for write in self.events["write"]}
        self.attempts = grouped(self.events["append"] + self.events["commit"], lambda event: event["w"])
        self.reads = [{**read, "rows": lines(read["answer"])} for read in self.events["read"] if read["status"] == 200]
        for step in (self.chains, self.told_offsets, self.landings, self.evidence, self.appends, self.removals, self.rows, self.followers, self.counts_of_rows, self.refusals,
                     self.alterations, self.rejects, self.producers, self.consumers, self.tokens, self.delays, self.recovery):
            try:
                step()
            except LookupError as error:  # A forked history may make no sense.
                raise AssertionError(f"the record can't be judged to its end, and so far breaks {list(self.findings)}") from error

    def check(self, promise, kind, holds, detail):
        """`kind` names what would be wrong, and `detail` is a function that says more."""
        self.counts[promise, kind] += 1
        if not holds:
            self.findings[promise, kind].append(detail())
        return holds

    def show(self, event):
        what = {key: event[key] for key in ("w", "key", "name", "kind", "path", "query", "after", "groups", "loaded", "token") if event.get(key) is not None}
        answer = event.get("answer") if not isinstance(event.get("answer"), str) else None
        return (f"{event['op']} {what} by {event['client']} on {event.get('node')} at {event['begin'] - self.start['begin']:.2f}-"
                f"{event['end'] - self.start['begin']:.2f} s got {event['status']} {str(answer or event.get('version', ''))[:260]}")

    def told(self, attempts):
        return "; ".join(self.show(attempt) for attempt in [attempt for attempt in attempts if attempt["status"] != 503][:6])

    def spans(self, kinds, begin, end):
        return any(fault["kind"] in kinds and begin < fault["end"] and fault["begin"] < end for fault in self.events["fault"])

    def chains(self):
        first_names = {event["table"]: event["name"] for event in self.events["create"]}
        self.tables = {event["table"]: Table(event["table"], first_names[event["table"]]) for event in self.events["history"] if event.get("last")}
        for event in self.events["create"]:
            if event["status"] == 201:
                self.check("P52", "table-lost", event["table"] in self.tables, lambda: self.show(event))
        for event in [event for event in self.events["history"] if event["status"] == 200]:
            table, entries = self.tables[event.get("table", event["name"])], lines(event["answer"])
            first = entries[0]["version"] if entries and not event["after"] and table.id in (TRIMMED, EXPIRING) else event["after"] + 1
            self.check("P2", "gap", [(entry["parent"], entry["version"]) for entry in entries] == [(v - 1, v) for v in range(first, event["version"] + 1)], lambda: self.show(event))
            for entry in entries:
                known = table.history.setdefault(entry["version"], entry)
                if entry["node"] == "replay":  # A version that is made again may differ in these two, and in nothing else.
                    known.update(node=entry["node"], ticket=entry["ticket"])
                self.check("P2", "fork", known == entry, lambda: f"{table.id}: {known} and {entry}")
        for table in self.tables.values():
            table.replay()
            tickets = [tuple(map(int, table.history[version]["ticket"].split("."))) for version in sorted(table.history)]
            self.check("P21", "ticket-fell", tickets == sorted(tickets), lambda: table.id)
        self.tables = {id: table for id, table in self.tables.items() if table.whole}  # retention may trim a version before anyone has noted it

    def land(self, table, w, version, source):
        if self.check("P27", "row-never-sent", w in self.writes and version <= table.head, lambda: f"{w} in {table.id} {version}, by {source}"):
            known = table.landed.setdefault(w, version)
            promise = {"kafka": "P57", "engine": "P62", "python": "P101"}.get(self.writes[w]["door"], "P1")
            self.check(promise, "in-two-versions", known == version, lambda: f"{w} is in {table.id} {known}, and by {source} in {version}: {self.told(self.attempts[w])}")

    def table_of(self, read):
        return self.tables.get(read.get("table") or (read["name"] if read["name"] in FIXED else read["rows"] and table_id(read["rows"][0]) or None))

    def landings(self):
        """Finds each write's version: by its name in the history, else by its rows, else by its acknowledgment."""
        by_key = {key: write["w"] for write in self.writes.values() for key in write.get("keys", [write["key"]]) if key}
        for table in self.tables.values():
            for version, entry in table.history.items():
                for w in [by_key[write["key"]] for write in entry["writes"] if write["key"] in by_key]:
                    self.check("P1", "name-twice", w not in table.landed, lambda: f"{w} is in {table.id} {table.landed[w]} and {version}: {self.told(self.attempts[w])}")
                    table.landed.setdefault(w, version)
        for read in self.reads + [{**event, "rows": event["lines"]} for event in self.events["follow"]]:
            for row in read["rows"] if (table := self.table_of(read)) else []:
                if "_turntable_version" in row:
                    self.land(table, row["w"], row["_turntable_version"], read["op"])
        for write in self.writes.values():
            for attempt in self.attempts[write["w"]] if write["name"] in self.tables and not write["key"] else []:
                if attempt["status"] == 200 and attempt["answer"].get("version") and not write.get("rival"):
                    self.land(self.tables[write["name"]], write["w"], attempt["answer"]["version"], "its acknowledgment")
        self.homes = grouped([(w, table) for table in self.tables.values() for w in table.landed], lambda pair: pair[0])
        self.deletes = grouped(self.events["delete"] + [{**commit, "key": key} for commit in self.events["commit"] for key in commit["keys"]], lambda event: event["key"])
        self.removed_in = grouped([(table, entry) for table in self.tables.values() for entry in table.history.values() if "key" in entry], lambda pair: pair[1]["key"])

    def evidence(self):
        """Notes when clients learnt of each version. Whatever begins later must see it, or land above it."""
        for w, homes in self.homes.items():
            for _, table in homes:
                table.evidence += [(attempt["end"], table.landed[w]) for attempt in self.attempts[w]
                                   if attempt["status"] == 200 and attempt["answer"].get("version", table.landed[w]) == table.landed[w]]
        for key, homes in self.removed_in.items():
            for table, entry in homes:
                table.evidence += [(attempt["end"], entry["version"]) for attempt in self.deletes[key] if attempt["status"] == 200]
        seen = [(self.table_of(read), read["end"], read["version"]) for read in self.reads]
        seen += [(self.tables.get(event["name"]), event["end"], event["version"]) for event in self.events["history"] if event["status"] == 200]
        for event in self.events["describe"] + self.events["alter"] + self.events["create"]:
            if event["status"] in (200, 201):
                seen.append((self.tables.get(described(event["answer"])), event["end"], event["answer"]["version"]))
            elif event["status"] == 204 and (table := self.tables.get(described(event["described"]))):
                seen.append((table, event["end"], min(table.head, table.next_alteration(event["described"]["version"]))))
        for table, moment, version in seen:
            if table and self.check("P12", "version-lost", version <= table.head, lambda: f"{table.id} was seen at {version}, and ends at {table.head}"):
                table.evidence.append((moment, version))
        for table in self.tables.values():
            table.index_evidence()

    def appends(self):
        for w, write in self.writes.items():
            attempts, homes, door = self.attempts[w], [table for _, table in self.homes.get(w, [])], write["door"]
            acks, told = [attempt for attempt in attempts if attempt["status"] == 200], lambda: f"{[(table.id, table.landed[w]) for table in homes]}: {self.told(attempts)}"
            if write.get("rival") or write.get("forbidden"):
                self.check("P17" if write.get("rival") else "P93", "wrongly-taken", not acks and not homes, told)
                continue
            if write["name"] in FIXED and write["name"] not in self.tables:
                continue
            promise = {"kafka": "P56", "engine": "P62", "python": "P101"}.get(door, "P1")
            for ack in acks:
                versions = [table.landed[w] for table in homes]
                self.check(promise, "acknowledged-and-lost", ack["answer"].get("version") in versions or homes and not ack["answer"].get("version"), told)
                if door == "http":
                    counts = ack["answer"]["rows"] or len(write["rows"]) * (write["name"] == TRIMMED), ack["answer"].get("rejected", 0)
                    self.check("P14", "wrong-counts", counts == (len(write["rows"]), len(write["bad"])), told)
            if door == "kafka" and "token" not in write:
                self.check("P58" if write["bad"] else "P57", "record-not-delivered", acks, lambda: f"{w} to {write['stream']}: {told()}")
            if door == "http" and acks:
                self.check("P16", "two-originals", sum(not ack["answer"]["duplicate"] for ack in acks) <= max(1, len(homes)), told)
            if write["name"] not in FIXED and homes:
                why = "-after-a-drop" * (door == "http" and bool(write["key"]) and len(homes) > 1 and self.dropped_in_between(homes, w))
                if not why and len(homes) > 1 and self.spans([LOSS], *sorted(table.times[table.landed[w]] for table in homes)[:2]):
                    why = "-across-a-lost-catalog"
                self.check({"kafka": "P59"}.get(door, "P1" if write["key"] else "P18"), f"{door}-write-in-two-tables{why}", len(homes) == 1, told)
            for table in homes:
                version, tries = table.landed[w], [attempt for attempt in attempts if may_have_landed(attempt)] or [write] * (door == "kafka")
                if not self.check({"engine": "P62", "python": "P101"}.get(door, "P19"), "refused-and-landed", any(version > table.floor(one["begin"]) for one in tries)
                                  or tries and len(tries) >= len(attempts), lambda: f"{told()}, of {[attempt['status'] for attempt in attempts]}"):
                    continue
                write["floor"] = floor = table.floor(min(one["begin"] for one in tries))
                self.check("P3", "landed-before-an-earlier-write", version > floor, lambda: f"version {floor} was known; {told()}")
                shapes = table.shapes_between(floor, version)
                named = any(shape.name == write["name"] for shape in shapes) or door == "engine" and self.followed_a_rename(write, table, tries)
                self.check("P50", "landed-in-the-wrong-table", table.shapes[version].name and named, told)
                if table.id == STRICT and not write["ignore"]:
                    self.check("P49", "unknown-field-taken", any(self.fits(write, shape) for shape in shapes), told)

    def followed_a_rename(self, write, table, commits):
        """An engine's write begins with its load. Whether it landed in the table that had the name then, while no other need have had that."""
        version, name, sent = table.landed[write["w"]], write["name"], min(commit["begin"] for commit in commits)
        loaded = table.id == commits[0]["table"] and any(shape.name == name for shape in table.shapes_between(table.floor(commits[0]["loading"]), version))
        return loaded and not any(
            other.floor(sent) >= 0 and all(shape.name == name for shape in other.shapes_between(other.floor(sent), other.ceiling(table.times[version])))
            for other in self.tables.values())

    @staticmethod
    def dropped_in_between(homes, w):
        """Whether each table in which a write landed was dropped before it landed in the next."""
        moment = lambda table: table.times[table.landed[w]]
        homes = sorted(homes, key=moment)
        return all(any(shape.name is None for shape in table.shapes_between(table.landed[w], table.ceiling(moment(later)))) for table, later in zip(homes, homes[1:]))

    @staticmethod
    def fits(write, shape):
        return all(field in COLUMNS or shape.column(field) for field in write["rows"][0])

    def removals(self):
        for table in self.tables.values():
            for version, entry in sorted(table.history.items()):
                if entry["kind"] == "expire":
                    older_than = seconds(entry["older_than"])
                    self.check("P43", "expired-too-young", table.id in (EXPIRING, TRIMMED) and older_than <= table.times[version] - self.start["keep"] + SLACK, lambda: f"{table.id}: {entry}")
                    table.removals[version] = {"older_than": older_than, "at_least": -1, "at_most": version}
                elif entry["kind"] in ("delete", "update"):
                    attempts = self.deletes[entry.get("key") or entry["writes"][0]["key"]]
                    tries, told = [attempt for attempt in attempts if may_have_landed(attempt)], lambda: f"{table.id} {entry}: {self.told(attempts)}"
                    if not self.check("P36", "removal-not-asked-for", tries, told):
                        continue
                    asked, floor = tries[0], table.floor(tries[0]["begin"])
                    self.check("P3", "landed-before-an-earlier-write", version > floor, told)
                    table.removals[version] = {"groups": asked["groups"], "at_least": asked.get("loaded", floor), "at_most": asked.get("loaded", version), "asked": asked}
                    if "described" in asked:
                        self.check("P41", "deleted-from-another-generation", described(asked["described"]) == table.id and table.next_alteration(asked["described"]["version"]) > version, told)
            table.make_lots(self.writes)
        for key, attempts in grouped(self.events["delete"], lambda event: event["key"]).items():
            entries, acks = [entry for _, entry in self.removed_in.get(key, [])], [attempt["answer"] for attempt in attempts if attempt["status"] == 200]
            told = lambda: f"{entries}: {self.told(attempts)}"
            self.check("P40", "delete-landed-twice", len(entries) <= 1 and sum(not ack["duplicate"] for ack in acks) <= 1, told)
            for ack in acks:
                self.check("P38", "delete-lost", (ack["version"], ack["rows"]) in [(entry["version"], entry["removed"]) for entry in entries], told)
        for commit in [commit for commit in self.events["commit"] if commit["table"] in self.tables]:
            table = self.tables[commit["table"]]
            if commit["w"] in self.homes:
                self.check("P62", "committed-to-another-table", commit["w"] in table.landed, lambda: self.show(commit))
            self.check("P4", "stale-load-for-writing", commit["loaded"] >= table.floor(commit["loading"]) or not commit["loaded"], lambda: self.show(commit))
            if commit["kind"] == "delete":
                landed = [entry for key in commit["keys"] for _, entry in self.removed_in.get(key, [])]
                self.check("P62", "engine-delete-lost-or-doubled", len(landed) == 1 or not landed and commit["status"] != 200, lambda: f"{landed}: {self.show(commit)}")

    def rows(self):
        self.orders = collections.defaultdict(dict)
        for read in sorted(self.reads, key=lambda read: not read.get("last")):
            table, query, version, rows, engine = self.table_of(read), read["query"], read["version"], read["rows"], read.get("engine")
            if not table or version > table.head:
                continue
            floor, shown = table.floor(read["begin"]), lambda: self.show(read)
            if "version" in query:
                self.check("P28", "another-version", version == query["version"], shown)
            else:
                self.check("P61" if engine else "P4", "stale-read", version >= floor, lambda: f"version {floor} was known; {shown()}")
            if not read.get("last") and "version" not in query:
                self.check("P50", "read-of-the-wrong-table", any(shape.name == read["name"] for shape in table.shapes_between(floor, version)), shown)
            lots = table.select(query.get("after", 0), version, query.get("where", []))
            self.check("P29", "over-the-limit", len(rows) <= query.get("limit", NEVER), shown)
            last = table.by_row.get((rows[-1]["w"], rows[-1]["i"])) if len(rows) == query.get("limit") else None
            self.compare(table, read, rows, lots, version, last.version if last else NEVER)
            if not query.keys() & {"after", "where", "limit", "version"}:
                self.check("P39", "count-differs-from-history", len(rows) == table.totals[version], lambda: f"{len(rows)} rows, not {table.totals[version]}: {shown()}")
            for row in rows if read.get("last") or "columns" not in query else []:
                if lot := table.by_row.get((row["w"], row["i"])):
                    self.values(table, read, row, lot)
            if read.get("last") and table.id in (EXPIRING, TRIMMED):
                overdue = read["begin"] - self.start["keep"] - 2 * self.start["epoch"] - BOUND
                late = [row for row in rows if row["at"] and max(seconds(row["at"]), table.times[row["_turntable_version"]] - self.start["keep"]) < overdue]
                self.check("P44", "old-rows-stay", not late, lambda: f"{len(late)} in {table.id}, such as {late[0]}")

    def compare(self, table, read, rows, lots, version, cut_at=NEVER):
        """Holds one answer against the lots that it may have, and narrows their fates. Lots from `cut_at` on may be missing."""
        shown, keys = lambda: self.show(read), [(row["w"], row["i"]) for row in rows]
        old = "version" in read.get("query", {})
        promise = "P31" if read["op"] == "follow" else ("P67" if old else "P61") if read.get("engine") else "P28" if old else "P27"
        self.check("P1" if promise == "P27" else promise, "row-doubled", len(set(keys)) == len(keys), lambda: f"{collections.Counter(keys).most_common(1)}: {shown()}")
        present, wanted = collections.Counter(table.by_row.get(key) for key in set(keys)), set(lots)
        self.check("P29" if promise == "P27" else promise, "row-does-not-belong", present.keys() <= wanted, lambda: f"{[key for key in keys if table.by_row.get(key) not in wanted][:3]}: {shown()}")
        for lot in lots:
            if lot in present:
                self.check("P8", "part-of-a-write", present[lot] == len(lot.rows) or lot.version >= cut_at, lambda: f"{lot}: {shown()}")
                fates = [fate for fate in lot.fates if fate > version]
                if fates or lot.fates != [NEVER]:
                    self.check("P38" if promise == "P27" else promise, "removed-row-is-back", fates, lambda: f"{lot} went in {lot.fates}: {shown()}")
            elif lot.version < cut_at:
                fates = [fate for fate in lot.fates if lot.version <= version and (fate <= version or old and read.get("engine") and self.erasable(table, fate, read["end"]))]
                self.check("P45" if promise == "P28" and lot.fates[-1] != NEVER else "P36" if promise == "P27" else promise, "row-missing", fates,
                           lambda: f"{lot} can have gone only in {lot.fates}: {shown()}")
            else:
                continue
            lot.fates = fates or lot.fates
        if not read.get("engine"):
            self.in_order(table, read, [key for key in keys if key in table.by_row])

    def erasable(self, table, fate, moment):
        return fate != NEVER and moment + SLACK >= table.times[fate] + self.start["erasure_period"]

    def may_have_lost_rows(self, read):
        table, version = self.tables.get(read.get("name")), read.get("query", {}).get("version", NEVER)
        return table and any(fate > version and self.erasable(table, fate, read["end"]) for fate in table.removals)

    def in_order(self, table, read, keys):
        """Versions rise, a write's rows stay together and in order, and the writes of a version are in the same order in every answer."""
        runs = [key[0] for before, key in zip([(None, 0)] + keys, keys) if before[0] != key[0] or before[1] >= key[1]]
        versions = [table.landed[w] for w in runs]
        holds = versions == sorted(versions) and len(set(runs)) == len(runs)
        for version, writes in grouped(runs, table.landed.get).items():
            if len(writes) > 1:
                ranks = self.orders[table.id, version] = self.orders[table.id, version] or {w: rank for rank, w in enumerate(writes)}
                known = [ranks[w] for w in writes if w in ranks]
                holds &= known == sorted(known)
        self.check("P27", "rows-out-of-order", holds, lambda: self.show(read))

    def values(self, table, read, row, lot):
        sent, shown = lot.rows[row["i"]], lambda: f"sent {sent} into {lot.version}, and read {row}: {self.show(read)}"
        self.check("P22", "value-changed", all(row[name] == sent[name] for name in ("g", "s", "x", "at")), shown)
        if table.id not in (RESCUING, STRICT):
            return
        then, shape, fields = table.shapes[lot.version], table.shapes[read["version"]], {field: value for field, value in sent.items() if field not in COLUMNS}
        gone = lambda version: {name for name, id in shape.columns.items() if table.dropped_at.get(id, NEVER) <= version}
        names = row.keys() - COLUMNS.keys() - {f"t_{table.id}", "_turntable_version"}
        self.check("P28", "wrong-columns", shape.columns.keys() - gone(table.ceiling(read["end"])) <= names <= shape.columns.keys() - gone(table.floor(read["begin"])), shown)
        cells = {then.column(field): value for field, value in fields.items()}
        for name in names & shape.columns.keys():
            id = shape.columns[name]
            raced = table.id == STRICT and id > lot.write.get("floor", 0) or name in gone(table.ceiling(read["end"])) and "version" in read["query"]
            self.check("P26" if any(then.earlier.get(field) == id for field in fields) else "P23" if id in cells else "P51",
                       "wrong-value-in-added-column", row[name] == cells.get(id) or raced and row[name] is None, shown)
        if table.id == RESCUING:
            unknown = {field: value for field, value in fields.items() if not then.column(field)}
            self.check("P25", "wrongly-rescued", (row["extra"] or {}) == unknown, shown)

    def followers(self):
        for event in [event for event in self.events["follow"] if event["status"] == 200 and event["name"] in self.tables]:
            table, shown, mark, newest = self.tables[event["name"]], lambda: self.show(event), event["after"], 0
            self.check("P32", "follower-ended-cleanly", not event["clean"], shown)
            self.check("P4", "stale-follower", event["version"] >= table.floor(event["begin"]), shown)
            for line in event["lines"]:
                mark, newest = line.get("_turntable_mark", mark), max(newest, line.get("_turntable_version", 0))
                self.check("P31", "mark-out-of-place", line["_turntable_version"] > mark if "w" in line else mark >= newest, lambda: f"{line}: {shown()}")
            rows = [line for line in event["lines"] if "w" in line]
            self.compare(table, event, rows, table.select(event["after"], max(mark, newest), []), event["version"], max(mark + 1, newest))
        for event in self.events["printed"]:
            table, keys = self.tables[event["name"]], [(line["w"], line["i"]) for line in event["lines"]]
            printed, newest = set(keys), max([line["_turntable_version"] for line in event["lines"]], default=0)
            self.check("P102", "command-repeats-rows", len(printed) == len(keys), lambda: self.show(event))
            for lot in [lot for lot in table.select(0, newest - 1, []) if lot.fates == [NEVER]]:
                self.check("P102", "command-skips-rows", all((lot.write["w"], i) in printed for i in lot.rows), lambda: f"{lot}: {self.show(event)}")

    def counts_of_rows(self):
        for table in self.tables.values():
            landed, surely, perhaps = collections.Counter(), collections.Counter(), collections.Counter()
            for lot in table.lots:
                landed[lot.version] += len(lot.rows)
                surely[lot.fates[0]] += len(lot.rows) * (len(lot.fates) == 1)
                perhaps.update(dict.fromkeys(lot.fates, len(lot.rows)))
            for version, entry in table.history.items():
                self.check("P33", "history-miscounts-a-write", landed[version] == sum(write["rows"] for write in entry["writes"]), lambda: f"{table.id}: {landed[version]} rows landed in {entry}")
            for version, removal in table.removals.items():
                entry = table.history[version]
                self.check("P37" if "groups" in removal else "P43", "removed-another-number", surely[version] <= entry.get("removed", 0) <= perhaps[version],
                           lambda: f"{table.id}: {surely[version]} to {perhaps[version]} rows went in {entry}")
                if removal.get("asked", {}).get("kind") == "update":
                    changed = [str(lot) for lot in self.read_by(removal["asked"]) if lot.fates[0] > removal["at_most"] and lot.fates[-1] < version]
                    self.check("P64", "update-of-changed-rows-landed", not changed, lambda: f"{changed[:3]} had gone before {entry}: {self.show(removal['asked'])}")
        for event in [event for event in self.events["describe"] if event["status"] == 200]:
            if (table := self.tables.get(described(event["answer"]))) and (version := event["answer"]["version"]) <= table.head:
                self.check("P34", "stale-or-wrong-description", version >= table.floor(event["begin"]) and event["answer"]["rows"] == table.totals[version],
                           lambda: f"{table.floor(event['begin'])} was known, and {version} has {table.totals[version]} rows, not {event['answer']['rows']}: {self.show(event)}")

    def read_by(self, commit):
        return self.tables[commit["table"]].select(0, commit["loaded"], [f"g.eq.{commit['groups'][0]}"])

    def refusals(self):
        """A refusal is a wrong answer too, unless what it says was true at some moment of its request."""
        for event in [event for op in ("append", "commit", "delete", "read", "describe") for event in self.events[op]]:
            write = self.writes.get(event.get("w"), {})
            name, status, shown = event.get("name") or write["name"], event["status"], lambda: self.show(event)
            during = lambda table: table.shapes_between(table.floor(event["begin"]), table.ceiling(event["end"]))
            if name in FIXED and name not in self.tables or write.get("door") == "kafka":
                continue
            if event["op"] == "commit":
                if not (table := self.tables.get(event["table"])):
                    continue
                altered = any(table.history[v]["kind"] in ALTERATIONS | {"add_column"} for v in range(table.floor(event["loading"]) + 1, table.ceiling(event["end"]) + 1) if v)
                lapsed = event["end"] - event["loading"] > 21 * self.start["epoch"]
                changed = event["kind"] == "update" and any(event["loaded"] < fate <= table.ceiling(event["end"]) for lot in self.read_by(event) for fate in lot.fates)
                moved = name not in FIXED and altered
                updated = event["kind"] == "delete" and any(event["loaded"] < fate <= table.ceiling(event["end"]) and table.history[fate]["kind"] == "update"
                                                            for lot in self.read_by(event) for fate in lot.fates)
                restored = self.spans(RESTORES, event["loading"], event["end"])
                why = "-with-an-update" if updated else "-across-a-restore" if restored else "-after-an-alteration" if altered else "-on-a-lapsed-view" if lapsed else ""
                self.check("P7", f"engine-{event['kind']}-conflict{why}", status != 409 or changed or moved, shown)
                # An engine puts its files straight into the store, so those that it put into a wrong one are really gone.
                strayed = status == 400 and "does not exist" in event["answer"]["text"] and any(
                    fault["kind"].startswith(WRONG_STORES) and event["loading"] < fault["end"] and fault["begin"] < self.deletes[event["keys"][0]][0]["begin"] for fault in self.events["fault"])
                self.check("P63", "engine-commit-refused", status not in (400, 403, 404, 422) or moved or strayed, shown)
                landed = event["w"] in table.landed or any(key in self.removed_in for key in event["keys"])
                self.check("P62", "landed-and-told-that-it-failed", not (landed and 400 <= status < 429), lambda: self.told(self.deletes[event["keys"][0]]))
            elif event["op"] in ("append", "delete"):
                table = self.tables.get(described(event["described"])) if "described" in event else None
                since = range(event["described"]["version"] + 1, table.ceiling(event["end"]) + 1) if table and status == 409 else []
                why = "-across-a-restore" * any(table.history[v].get("node") == "restore" for v in since)
                # A repeat without a generation is refused if it has landed in a table that then gave up the name (P50).
                repeat = status == 409 and write.get("key") and any(
                    shape.name != name for home in self.tables.values() if event["w"] in home.landed for shape in during(home))
                self.check("P7", f"conflict{why}", status != 409 or repeat or table and table.next_alteration(event["described"]["version"]) <= table.ceiling(event["end"]), shown)
                if status == 422:
                    self.check("P17", "own-name-called-reused", write.get("rival"), shown)
                if name == STRICT and status == 400 and event["answer"]["code"] != "incomplete_body":
                    self.check("P49", "good-write-refused", not write["ignore"] and not all(self.fits(write, shape) for shape in during(self.tables[name])), shown)
                    self.check("P14", "repeat-refused", write.get("rival") or not any(one["status"] == 200 and one["end"] < event["begin"] for one in self.attempts[event["w"]]), lambda: self.told(self.attempts[event["w"]]))
            if event["op"] != "commit" and not (name == STRICT and event["op"] == "append"):
                expired = status == 410 and (name in (EXPIRING, TRIMMED) or self.may_have_lost_rows(event))
                self.check("P10", "good-request-refused", status not in (400, 410) or expired or event["answer"].get("code") == "incomplete_body", shown)
            if event["op"] == "read":  # Only tables that keep their names are read with after=.
                self.check("P50", "read-refused-for-a-former-table", status != 409 or "another table has had" not in event["answer"].get("detail", ""), shown)
            if status == 404 and event["op"] != "commit":
                holders = [table.id for table in self.tables.values() if table.floor(event["begin"]) >= 0 and all(shape.name == name for shape in during(table))]
                self.check("P50", "table-not-found-though-there", not holders, lambda: f"{holders} had the name: {shown()}")
        for event in [event for event in self.events["engine-error"] if event.get("kind") in ("append", "delete")]:
            self.check("P63", "engine-sees-a-conflict-by-itself", not event["error"].startswith(("ValidationException", "CommitFailed")), lambda: f"{event['error']}: {self.show(event)}")

    def alterations(self):
        asked = collections.defaultdict(list)
        for event in self.events["alter"]:
            if table := self.tables.get(described(event["described"])):
                version = table.next_alteration(event["described"]["version"])
                fits = version != NEVER and table.history[version]["kind"] == event["kind"]
                asked[table.id, version] += [event] * (fits and may_have_landed(event))
                if event["kind"] in ALTERATIONS and event["status"] in (200, 204):
                    self.check("P49", "alteration-lost", fits, lambda: f"the next in {table.id} is {table.history.get(version)}: {self.show(event)}")
        for table in self.tables.values():
            for version, entry in table.history.items():
                if entry["kind"] in ALTERATIONS:
                    # A restore answers an undrop that it has lost with an undrop and a drop of its own.
                    pair = [(one.get("kind"), one.get("node")) for one in (table.history.get(version - 1, {}), entry)]
                    cause = version - (pair == [("undrop_table", "restore"), ("drop_table", "restore")])
                    self.check("P53", "alteration-with-a-stale-generation", asked[table.id, cause], lambda: f"{table.id}: {entry}")
                    if cause != version:
                        self.check("P49", "alteration-lost", all(event["status"] in UNSURE for event in asked[table.id, cause]), lambda: f"{table.id}: an acknowledged undrop was undone: {entry}")

    def rejects(self):
        for event in [event for event in self.events["rejects"] if event["status"] == 200 and event["table"] in self.tables]:
            table = self.tables[event["table"]]
            kept = collections.Counter((reject["version"], reject["record"] and base64.b64decode(reject["record"]).decode()) for reject in lines(event["answer"]))
            sent = collections.Counter((version, bad) for w, version in table.landed.items() for bad in self.writes[w]["bad"])
            for reject in kept | sent:
                self.check("P54", "reject-lost-or-doubled", kept[reject] == sent[reject], lambda: f"{table.id} has {reject} {kept[reject]} times, not {sent[reject]}")

    def producers(self):
        numbered = grouped([write for write in self.writes.values() if "/" in (write["key"] or "")], lambda write: write["key"].partition("/")[0])
        for event in [event for event in self.events["last"] if event["status"] == 200 and event["name"] in self.tables]:
            table = self.tables[event["name"]]
            landed = {int(write["key"].partition("/")[2]): table.landed[write["w"]] for write in numbered[event["producer"]] if write["w"] in table.landed}
            highest = lambda version: max([number for number, at in landed.items() if at <= version], default=0)
            self.check("P20", "wrong-last-sequence", highest(table.floor(event["begin"])) <= event["answer"]["last_sequence"] <= highest(table.ceiling(event["end"])), lambda: self.show(event))
        for stream, writes in grouped([write for write in self.events["write"] if write["door"] == "kafka"], lambda write: write["stream"]).items():
            for table in self.tables.values():
                places = [(table.landed[write["w"]], self.orders[table.id, table.landed[write["w"]]].get(write["w"]), write["w"]) for write in writes if write["w"] in table.landed]
                for (version, rank, w), (later, later_rank, later_w) in zip(places, places[1:]):
                    self.check("P57", "records-out-of-order", version < later or version == later and (None in (rank, later_rank) or rank < later_rank),
                               lambda: f"{stream}: {w} is in {table.id} {version}, and {later_w} in {later}")

    def tokens(self):
        revocations = grouped(self.events["revoke"], lambda event: event["token"])
        revoked = lambda token: min([event["end"] for event in revocations[token] if event["status"] in (200, 204, 404)], default=NEVER)
        for event in [event for op in ("append", "use", "follow") for event in self.events[op] if event.get("token")]:
            token, shown = event["token"], lambda: f"revoked at {revoked(token) - self.start['begin']:.2f} s; {self.show(event)}"
            if event["end"] < min([attempt["begin"] for attempt in revocations[token]], default=NEVER):
                self.check("P94", "good-token-refused", event["status"] != 401, shown)
            elif event["begin"] > revoked(token) + (0 if event.get("what") == "mint" else 5):
                self.check("P95", "revoked-token-worked", not 200 <= event["status"] < 300, shown)
            if event["op"] == "follow" and event["lines"]:
                newest = max(line.get("_turntable_version", 0) for line in event["lines"])
                self.check("P95", "revoked-token-followed", self.tables[event["name"]].times[newest] <= revoked(token) + 5 + SLACK, shown)
        for write in [write for write in self.events["write"] if "token" in write and write["begin"] > revoked(write["token"]) + 5]:
            self.check("P95", "revoked-producer-wrote", write["w"] not in self.homes, lambda: f"{write['w']} at {write['begin'] - self.start['begin']:.2f} s")

    def delays(self):
        """A wait ends with an acknowledgment. Time does not count while its node, the catalog or the store is at fault, and each new fault starts the 15 s again."""
        faults = self.events["fault"]
        records = [{**event, "what": f"a {event['client'].rstrip('01')} record"} for event in self.events["append"] if self.writes[event["w"]]["door"] == "kafka"
                   and self.writes[event["w"]]["name"] in FIXED]
        for wait in self.events["wait"] + records:
            excused = lambda fault: wait["node"] in fault["excused"] if wait["node"] else fault["excused"] == self.start["nodes"]
            marks = sorted({wait["begin"], wait["end"], *[moment for fault in faults for moment in (fault["begin"], *[fault["end"]] * excused(fault)) if wait["begin"] < moment < wait["end"]]})
            for begin, end in zip(marks, marks[1:]):
                if not any(excused(fault) and fault["begin"] <= begin < fault["end"] for fault in faults):
                    promise, door = "P72" if any(fault["end"] == begin for fault in faults) else "P5", wait["what"].split()[1]
                    during = [fault["kind"] for fault in faults if fault["begin"] <= end and fault["end"] >= begin]
                    self.longest[promise, door] = max(self.longest.get((promise, door), (0,)), (round(end - begin, 1), during))
                    slept = wait.get("client") == SLEEPER and self.spans(OUTAGES, wait["begin"] - BOUND, wait["end"])
                    why = "-beside-a-paused-node" * any(kind in PAUSES for kind in during) or "-after-an-outage" * slept
                    why *= end - begin <= LONGEST_EXCUSED
                    self.check(promise, f"{door}-waited-over-15-s{why}", end - begin <= BOUND, lambda: f"{wait['what']} waited {end - begin:.1f} s, during {during}: {self.show(wait)}")
        for fault in faults:
            for event in self.events["append"] + self.events["delete"] + self.events["commit"] if fault["refusing"] else []:
                if event["node"] in fault["refusing"] and fault["in_force"] + 5 < event["begin"] and event["end"] < fault["mending"]:
                    self.check("P6", "cut-off-node-wrote", event["status"] != 200, lambda: f"{fault['kind']}: {self.show(event)}")

    def recovery(self):
        end = self.events["end"][0]
        for verdict in self.events["verdict"]:
            self.check(verdict["promise"], verdict["kind"], verdict["holds"], lambda: verdict["detail"])
        self.check("P9", "claims-stay-open", not end["claiming"], lambda: end["claiming"])
        self.check("P89", "verify-fails", not end["verify"], lambda: end["verify"])
        self.check("P78", "part-exited", not end["panics"] and not self.events["exit"], lambda: (end["panics"], self.events["exit"]))
        self.check("P77", "drain-never-ended", not self.events["undrained"], lambda: self.events["undrained"])
        for op in "read", "history", "rejects":
            for name, events in grouped([event for event in self.events[op] if event.get("last")], lambda event: event["name"]).items():
                self.check("P12", "table-unreadable", events[-1]["status"] == 200, lambda: self.show(events[-1]))

    def acknowledged(self):
        kind = lambda write: write["door"] if write["door"] != "http" else "unnamed" if not write["key"] else "numbered" if "/" in write["key"] else "keyed"
        return collections.Counter([kind(write) for w, write in self.writes.items() if any(attempt["status"] == 200 for attempt in self.attempts[w])]
                                   + [entry["kind"] for table in self.tables.values() for entry in table.history.values() if entry["kind"] != "append"])

    def remade(self):
        return sum(1 for table in self.tables.values() for w, version in table.landed.items() if table.history[version]["node"] == "replay"
                   and self.writes[w]["door"] == "http" and any(one["status"] == 200 and not one["answer"]["duplicate"] for one in self.attempts[w]))

    def unplayed(self):
        """What a run must have had for its verdict to mean anything."""
        rarer = () if self.start.get("steady") else ("engine", "delete", "expire", "add_column")
        return [kind for kind in ("keyed", "numbered", "unnamed", "kafka", *rarer) if not self.acknowledged()[kind]] + [
            "consumers"] * (self.start.get("consumes", False) and not self.counts["P139", "consumer-skipped-rows"])

    def report(self):
        by_promise = grouped(self.counts.items(), lambda item: int(item[0][0][1:]))
        return "\n".join([
            f"seed {self.start['seed']}: {self.start['flags']}, epochs of {self.start['epoch']} s; not judged: {sorted(set(FIXED) - self.tables.keys()) or 'nothing'}",
            "faults: " + ", ".join(f"{fault['begin'] - self.start['begin']:.1f}-{fault['end'] - self.start['begin']:.1f} {fault['kind']}"
                                   + f" {' '.join(fault['excused'])}" * (fault["excused"] not in ([], self.start["nodes"])) for fault in self.events["fault"]),
            f"acknowledged: {dict(self.acknowledged())}, {len(self.reads)} reads, {len(self.events['follow'])} followers, "
            f"{self.counts['P138', 'two-records-at-one-offset']} records consumed",
            f"acknowledged writes whose versions were made again: {self.remade()}",
            "checks: " + " ".join(f"P{number}={sum(count for _, count in items)}" for number, items in sorted(by_promise.items())),
            f"longest waits: {self.longest}",
            *[f"BROKEN {promise} {kind} ({len(found)}): {str(detail)[:1200]}" for (promise, kind), found in self.findings.items() for detail in found[:3]]])


if __name__ == "__main__":
    judge = Judge(lines(open(sys.argv[1]).read()))
    print(judge.report())
    sys.exit(bool(judge.findings))
