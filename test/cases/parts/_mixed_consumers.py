"""The mixed history's Kafka consumers, and the part of the judge that is about offsets."""
# ruff: noqa: B023 - a check calls its function at once
import bisect
import collections
import json
import math
import re
from typing import Any

from _consumer_errors import described, is_excused
from _mixed_clients import EXPIRING, FIXED, MOVING, TRIMMED, now

ROUND = 10**6  # offsets jump by multiples of this
PATIENCE = 30  # seconds for which a consumer may read on after the run


class Moves:
    """Notes the two moments at which the cluster decides where a member reads: an assignment, and an offset that is out of range."""

    def __init__(self, client: Any, life: int, positions: dict[tuple[str, int], int]) -> None:
        self.client, self.life, self.positions = client, life, positions

    def assigned(self, *_: object) -> None:
        """A member fetches its offsets now. If it then committed positions from before, it would read on below its own commit."""
        self.positions.clear()
        self.client.note("assigned", life=self.life, end=now())

    def log(self, _level: int, form: str, *values: object) -> None:
        """librdkafka tells only its logger that it has followed auto.offset.reset."""
        if reset := re.search(r"(\S+) \[(\d+)\]: offset reset \(at offset (\d+)", form % values):
            self.client.note("out-of-range", life=self.life, end=now(), topic=reset[1], partition=int(reset[2]), offset=int(reset[3]))


def consumer(client, names, lives=12):
    """One member after another of one group. Each commits now and then, and the next goes on from there. The last reads to the end."""
    from _mixed_foreign import PATIENCE_MS, brokers
    from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

    while now() < client.run.until:
        last = now() + 2 * lives > client.run.until
        life, positions = next(client.numbers), {}
        moves = Moves(client, life, positions)
        member = Consumer({"bootstrap.servers": ",".join(brokers(client)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any",
                           "sasl.password": client.cluster.token, "group.id": client.name, "auto.offset.reset": "earliest", "enable.auto.commit": False,
                           "enable.partition.eof": True, "session.timeout.ms": 6000, "heartbeat.interval.ms": 1000, "socket.timeout.ms": PATIENCE_MS,
                           "socket.connection.setup.timeout.ms": PATIENCE_MS, "topic.metadata.refresh.interval.ms": 3000, "log_level": 4, "logger": moves})
        until, quiet = client.run.until + PATIENCE if last else now() + lives, now()
        member.subscribe(list(names), on_assign=moves.assigned)
        has_read = False
        while now() < until and now() < max(client.run.until, quiet) + (5 if has_read else PATIENCE):
            begin, got = now(), []
            for message in member.consume(5000, 0.2):
                if not message.error():
                    row = json.loads(message.value())
                    got.append([message.topic(), message.partition(), message.offset(), *(row[name] for name in ("w", "i", "g", "s", "x", "at"))])
                    where = message.topic(), message.partition()  # Its position must not fall, since a commit that fails may still land.
                    positions[where], quiet, has_read = max(positions.get(where, 0), message.offset() + 1), now(), True
                elif message.error().code() == KafkaError._PARTITION_EOF:
                    got.append([message.topic(), message.partition(), message.offset()])
                else:
                    client.note("consumer-error", begin=begin, end=now(), status=0, **described(message))
            if got:
                client.note("consumed", life=life, begin=begin, end=now(), status=200, records=got)
            if positions and client.chance(0.2):
                begin, asked = now(), [TopicPartition(*where, offset) for where, offset in positions.items()]
                try:
                    done = [[one.topic, one.partition, one.offset] for one in member.commit(offsets=asked, asynchronous=False) if not one.error]
                    client.note("committed", life=life, begin=begin, end=now(), status=200, offsets=done)
                except KafkaException:
                    pass  # The next member may begin at either offset.
        member.close()


def grouped(items, key):
    groups = collections.defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


class Offsets:
    """A part of the Judge. It counts each write's position in its table's history itself."""

    def places(self, table, offset):
        """Yields the versions and writes that can have an offset, each with the position in that write, and with how far the offsets had jumped."""
        for position in range(offset % ROUND, min(offset + 1, table.received), ROUND):
            first, version, write = table.placed[bisect.bisect_right(table.placed, (position, math.inf)) - 1]
            if position == offset or table.id not in FIXED or table.restores and table.restores[0] < version:
                yield version, write, position - first, offset - position

    def told_offsets(self):
        """Gives each of Kafka's acknowledgments the version that has its offset. One that is in no batch of its partition gets a version that no table has."""
        self.jumps = collections.defaultdict(set)
        for table in self.tables.values():
            table.placed, table.received, table.restores = [], 0, [v for v, entry in sorted(table.history.items()) if entry["node"] == "restore"]
            for version, entry in sorted(table.history.items()):
                for write in [write for write in entry["writes"] if write["rows"] or write.get("rejected")]:
                    table.placed.append((table.received, version, write))
                    table.received += write["rows"] + write.get("rejected", 0)
        homes = {row["w"]: self.table_of(read) for read in self.reads if read["name"] not in FIXED for row in read["rows"]}
        for ack in [event for event in self.events["append"] if event["status"] == 200 and event["answer"].get("offset") is not None]:
            write, offset = self.writes[ack["w"]], ack["answer"]["offset"]
            table, partition = self.tables.get(write["name"]) or homes.get(ack["w"]), write["stream"].split()[2]
            if not table or offset < 0:
                self.check("P138", "offset-not-told", offset >= 0 or write["name"] not in self.tables or write["name"] in (EXPIRING, TRIMMED), lambda: self.show(ack))
            else:
                found = [(version, jump) for version, one, _, jump in self.places(table, offset) if one["key"].startswith("kafka-") and one["key"].split("-")[-2] == partition]
                ack["answer"] = {"offset": offset, "version": found[0][0] if found else table.head + 1}
                for version, jump in found[:1]:
                    self.jumps[table, bisect.bisect(table.restores, version)].add(jump)

    def consumers(self):
        for event in self.events["consumer-error"]:
            self.check("P139", "consumer-got-an-error", is_excused(event, self.events["fault"], MOVING), lambda: f"{event['error']}, {event['text']}: {self.show(event)}")
        logs = collections.defaultdict(dict)  # by topic and partition: the row at each offset, by any client's word
        for ack in [event for event in self.events["append"] if event["status"] == 200 and (event["answer"].get("offset") or -1) >= 0]:
            if (write := self.writes[ack["w"]])["rows"]:
                logs[write["name"], int(write["stream"].split()[2])][ack["answer"]["offset"]] = ack["w"], 0
        for event in self.events["consumed"]:
            for topic, partition, offset, *row in [record for record in event["records"] if record[3:]]:
                known = logs[topic, partition].setdefault(offset, tuple(row[:2]))
                self.check("P138", "two-records-at-one-offset", known == tuple(row[:2]), lambda: f"{topic}/{partition}/{offset} has {known} and {row}: {self.show(event)}")
                self.consumed(event, topic, offset, *row)
        for topic in FIXED:
            seen = [(w, i, partition, offset) for (name, partition), log in logs.items() if name == topic for offset, (w, i) in log.items() if w in self.writes]
            for rows in grouped(seen, lambda one: one[0]).values():
                self.check("P138", "write-in-two-places", len({(partition, offset - i) for _, i, partition, offset in rows}) == 1, lambda: f"{topic}: {rows[:4]}")
            for producer, rows in grouped([one for one in seen if "/" in (self.writes[one[0]]["key"] or "")], lambda one: self.writes[one[0]]["key"].partition("/")[0]).items():
                self.check("P138", "producer-in-two-partitions", len({row[2] for row in rows}) == 1, lambda: f"{producer} in {topic}")
        for (table, _), jumps in self.jumps.items():
            self.check("P138", "offsets-jumped-by-themselves", len(jumps) == 1 or table.id not in FIXED, lambda: f"{table.id}: {jumps}")
        for events in grouped([event for op in ("assigned", "out-of-range", "consumed", "committed") for event in self.events[op]], lambda event: event["client"]).values():
            self.group(sorted(events, key=lambda event: event["end"]), logs)

    def consumed(self, event, topic, offset, w, i, *values):
        shown, homes = lambda: f"{w} {i} at {topic}/{offset}: {self.show(event)}", [table for _, table in self.homes.get(w, [])]
        sent = self.writes.get(w, {"rows": []})["rows"][i:i + 1]
        self.check("P138", "consumed-another-value", [[row[name] for name in ("g", "s", "x", "at")] for row in sent] == [list(values)], shown)
        if topic in self.tables or topic not in FIXED:
            found = [(table, version, jump) for table in homes for version, write, place, jump in self.places(table, offset)
                     if version == table.landed[w] and (place == i or write["key"].startswith("kafka-"))]
            if self.check("P138", "consumed-at-another-offset", found, shown):
                table, version, jump = found[0]
                self.jumps[table, bisect.bisect(table.restores, version)].add(jump)

    def group(self, events, logs):
        """A member's offsets rise, and begin at the last confirmed commit or later. Below the furthest, the group has had every row that is still there.

        A commit binds from the next time that the cluster decides where to read. Until then librdkafka may repeat records by itself, with any broker:
        it can hand over what it has fetched for an assignment that it has lost, and then the same again for the new one."""
        had, reached, committed, last = set(), collections.Counter(), collections.Counter(), {}
        binding, life = collections.Counter(), None
        for event in events:
            if event["op"] == "assigned" or event["life"] != life:
                binding, life = committed.copy(), event["life"]
            if event["op"] == "out-of-range":
                where = event["topic"], event["partition"]
                binding[where] = max(binding[where], min(committed[where], event["offset"]))
            for topic, partition, offset in event.get("offsets", []):
                committed[topic, partition] = offset
            for topic, partition, offset, *row in event.get("records", []):
                reached[topic, partition] = max(reached[topic, partition], offset + bool(row))
                if row:
                    shown = lambda: f"{topic}/{partition}/{offset}, after {last.get((event['life'], topic, partition))} and a commit of {binding[topic, partition]}: {self.show(event)}"
                    self.check("P140", "commit-forgotten", offset >= binding[topic, partition], shown)
                    # A member that has lost its place in the group goes back to its last commit.
                    self.check("P139", "offsets-fell", offset > last.get((event["life"], topic, partition), -1) or (topic, *row[:2]) in had, shown)
                    had.add((topic, *row[:2]))
                    last[event["life"], topic, partition] = offset
        for table in [self.tables[topic] for topic in {topic for topic, _ in reached} if topic in self.tables]:
            known = {w: (partition, offset - i) for (topic, partition), log in logs.items() if topic == table.id for offset, (w, i) in log.items()}
            ends = {version: first + write["rows"] + write.get("rejected", 0) for first, version, write in table.placed}
            least = min(reached[table.id, partition] for partition in range(16))  # A write that no one has had may be in any partition.
            for lot in [lot for lot in table.lots if lot.fates == [math.inf]]:
                w, jump = lot.write["w"], max(self.jumps.get((table, bisect.bisect(table.restores, lot.version))) or [math.inf])
                passed = [i for i in lot.rows if (known[w][1] + i < reached[table.id, known[w][0]] if w in known else ends.get(lot.version, 0) + jump <= least)]
                if passed:
                    self.check("P139", "consumer-skipped-rows", all((table.id, w, i) in had for i in passed), lambda: f"{lot} of {table.id}, by {events[0]['client']}")
