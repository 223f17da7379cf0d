"""Judges a record against the promises that hold whatever the timing.

Each table's last history and last read are taken as the truth. They are checked against each other and against
what was sent, and then every other answer is checked against them. Checks yield (promise, what is wrong).
"""

import bisect
import itertools
from collections import Counter, defaultdict

from record import select

MAY_HAVE_LANDED = (200, 504, "lost")
REFUSALS = {
    "write": (422, 429, 503, 504), "define": (429, 503, 504), "ready": (503,),
    **dict.fromkeys(("read", "history", "describe", "iceberg", "members"), (429, 503)),
}


def brief(event):
    what = event.get("body") or event.get("query") or ""
    return f"{event['op']} {event.get('table', '')} {what} on {event['node']} at {event['start']:.3f}-{event['end']:.3f} s"


class Floor:
    """The highest version that was known to some client before a given time."""

    def __init__(self, sightings):
        sightings = sorted(sightings)
        self._times = [time for time, _ in sightings]
        self._highest = [0, *itertools.accumulate((version for _, version in sightings), max)]

    def before(self, time):
        return self._highest[bisect.bisect_left(self._times, time)]


class Table:
    def __init__(self, name, events):
        self.name, self.events = name, events
        self.chain = select(events, "history", final=True, status=200)[0]["versions"]
        self.runs = select(events, "read", final=True, status=200)[0]["runs"]
        self.version_of = {body: version for body, _, _, version in self.runs}
        self.acks = select(events, "write", status=200)
        self.tries = defaultdict(list)
        for event in select(events, "write"):
            self.tries[event["body"]].append(event)
        self.acknowledged = Floor((e["end"], e["ack"]["version"]) for e in self.acks)
        self.seen = Floor((e["end"], e["version"]) for e in events if "version" in e)
        self.rows_at = [0, *itertools.accumulate(sum(w["rows"] for w in v.get("writes") or ()) - v.get("removed", 0) for v in self.chain)]

    def check(self):
        for check in (self.one_chain, self.landings, self.acknowledgments, self.names, self.reads, self.histories, self.counts):
            yield from check()

    def one_chain(self):
        ticket = (0, 0)
        for number, version in enumerate(self.chain, 1):
            previous, ticket = ticket, tuple(map(int, version["ticket"].split(".")))
            if (version["version"], version["parent"]) != (number, number - 1):
                yield "chain", f"{self.name}: place {number} in the history holds {version}"
            if ticket < previous:
                yield "tickets", f"{self.name}: ticket {previous} is followed by {version}"
            if (version["kind"] in ("append", "update")) != bool(version.get("writes")):
                yield "chain", f"{self.name}: appends and updates, and only they, have writes: {version}"

    def landings(self):
        for body, times in Counter(run[0] for run in self.runs).items():
            if times > 1:
                yield "exactly-once", f"{self.name}: {body} is in {times} places"
        listed = [(v["version"], w) for v in self.chain for w in v.get("writes") or ()]
        if len(listed) != len(self.runs):
            yield "chain", f"{self.name}: the history lists {len(listed)} writes, and the rows hold {len(self.runs)}"
        for (body, first, count, version), (listed_version, entry) in zip(self.runs, listed):
            possible = [e for e in self.tries.get(body, ()) if e["status"] in MAY_HAVE_LANDED]
            if not possible:
                yield "not-written", f"{self.name}: {body} landed in {version}, though no attempt of it may have"
                continue
            sent = min(possible, key=lambda e: e["start"])
            if (first, count) != (0, sent["rows"]):
                yield "atomic", f"{brief(sent)}: of {sent['rows']} rows, {count} landed, from {first}"
            if (listed_version, entry["rows"]) != (version, count) or sent["key"] not in (None, entry["key"]):
                yield "chain", f"{brief(sent)}: its rows are in {version}, but the history has {entry} in {listed_version}"
            known = max(self.acknowledged.before(sent["start"]), self.seen.before(sent["start"]))
            if version <= known:
                yield "order", f"{brief(sent)}: landed in {version}, though {known} was known before it began"

    def acknowledgments(self):
        for event in self.acks:
            ack, landed = event["ack"], self.version_of.get(event["body"])
            if landed != ack["version"]:
                yield "exactly-once", f"{brief(event)}: acknowledged in {ack['version']}, found in {landed}"
            if (ack["table"], ack["rows"]) != (self.name, event["rows"]):
                yield "answers", f"{brief(event)}: {ack}"

    def names(self):
        keys = Counter(w["key"] for v in self.chain for w in v.get("writes") or ())
        yield from (("names", f"{self.name}: {key} is in the history {n} times") for key, n in keys.items() if n > 1)
        owner = {tries[0]["key"]: body for body, tries in self.tries.items() if body in self.version_of}
        for body, tries in self.tries.items():
            if sum(e["status"] == 200 and not e["ack"]["duplicate"] for e in tries) > 1:
                yield "names", f"{self.name}: several attempts of {body} were told duplicate=false"
            for event in tries:
                if event["status"] == 422 and (event["key"] is None or owner.get(event["key"], body) == body):
                    yield "names", f"{brief(event)}: 422, but no other body landed as {event['key']}"
                if event["status"] == 200 and event["ack"]["duplicate"] and not any(
                    e is not event and e["status"] in MAY_HAVE_LANDED and e["start"] < event["end"] for e in tries
                ):
                    yield "names", f"{brief(event)}: duplicate=true, but no other attempt may have landed"

    def freshness(self, event, version):
        for floor, how in ((self.acknowledged, "acknowledged"), (self.seen, "read")):
            if version < floor.before(event["start"]):
                yield "fresh-reads", f"{brief(event)}: shows {version}, though {floor.before(event['start'])} was {how} before"
        if version > len(self.chain):
            yield "chain", f"{brief(event)}: shows {version}, beyond the last version"

    def expected_runs(self, query, version):
        first, last = (bisect.bisect_right(self.runs, v, key=lambda run: run[3]) for v in (query.get("after", 0), version))
        runs = self.runs[first:last]
        if "where" in query:
            wanted = query["where"].removeprefix("body.eq.")
            runs = [run for run in runs if run[0] == wanted]
        room = query.get("limit", float("inf"))
        for body, line, count, landed in runs:
            if room > 0:
                yield [body, line, min(count, room), landed if "columns" in query else None]
            room -= count

    def reads(self):
        for event in select(self.events, "read", status=200):
            query, version = event["query"], event["version"]
            if "version" not in query:
                yield from self.freshness(event, version)
            elif version != query["version"]:
                yield "read-content", f"{brief(event)}: shows version {version}"
            if event["damaged"]:
                yield "read-content", f"{brief(event)}: {event['damaged']} rows have other values than were written"
            for got, expected in itertools.zip_longest(event["runs"], self.expected_runs(query, version)):
                if got != expected:
                    yield "read-content", f"{brief(event)}: version {version} has {got} in place of {expected}"
                    break

    def histories(self):
        for event in select(self.events, "history", status=200):
            after, versions, limit = event["query"].get("after", 0), event["versions"], event["query"].get("limit")
            if versions != self.chain[after:after + len(versions)][:limit]:
                yield "chain", f"{brief(event)}: differs from the last history"
            if len(versions) != limit:
                yield from self.freshness(event, after + len(versions))

    def counts(self):
        for event in select(self.events, "describe", status=200):
            yield from self.freshness(event, event["version"])
            if event["version"] <= len(self.chain) and event["rows"] != self.rows_at[event["version"]]:
                yield "read-content", f"{brief(event)}: {event['rows']} rows at version {event['version']}"
        for event in select(self.events, "iceberg", status=200):
            version = bisect.bisect_right(self.rows_at, event["rows"]) - 1  # The latest with no more rows than that.
            yield from self.freshness(event, version)
            if self.rows_at[version] != event["rows"]:
                yield "read-content", f"{brief(event)}: no version has {event['rows']} rows"


def refusals(events):
    for event in events:
        if "problem" not in event:
            continue
        op, status, problem = event["op"], event["status"], event["problem"]
        if status not in REFUSALS[op]:
            yield "no-conflict" if status == 409 else "answers", f"{brief(event)}: {status} {problem}"
        elif op not in ("iceberg", "ready"):  # Those two have their own form.
            well_formed = event["type"] == "application/problem+json" and problem.get("code") and problem.get("detail")
            outcome_fits = op != "write" or problem.get("outcome") == ("unknown" if status == 504 else "not_written")
            if not (well_formed and outcome_fits and (status not in (429, 503) or event["retry_after"])):
                yield "answers", f"{brief(event)}: {status} {event['type']} {problem}, Retry-After {event['retry_after']}"


def incarnations(events):
    names, starts = defaultdict(set), defaultdict(set)
    for event in select(events, "history", final=True, status=200):
        for version in event["versions"]:
            names[int(version["ticket"].split(".")[1])].add(version["node"])
    for event in select(events, "members", status=200):
        for member in event["nodes"]:
            names[member["incarnation"]].add(member["name"])
        own = [member["incarnation"] for member in event["nodes"] if member["name"] == event["name"]]
        if own:
            starts[max(own)].add(event["pid"])
    for owners in (names, starts):
        yield from (("tickets", f"incarnation {i} belongs to {sorted(o)}") for i, o in owners.items() if len(o) > 1)


def check(events):
    yield from ((e["promise"], f"not so, at {e['end']:.1f} s: {e['detail']}") for e in select(events, "requirement", holds=False))
    yield from refusals(events)
    yield from incarnations(events)
    by_table = defaultdict(list)
    for event in events:
        if "table" in event and event["op"] != "define":
            by_table[event["table"]].append(event)
    for name, own in by_table.items():
        if all(select(own, op, final=True, status=200) for op in ("history", "read")):
            yield from Table(name, own).check()
        else:
            yield "exactly-once", f"{name} could not be read at the end"
