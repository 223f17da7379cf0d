"""The clients of the combined history. All of them work on the same four tables, and note what they sent and got. They judge only the values of single rows."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import contextlib
import csv
import glob
import http.client
import http.server
import io
import json
import logging
import re
import socket
import sys
import time
import urllib.parse

from _consumer_errors import described
from _mixed_clients import in_background, now, parsed, stamp
from _record_rows import *

sys.path += ["python", *glob.glob(".venv-kafka/lib/*/site-packages")]
SHORT = "rid", "k", "z", "ts"


def new_ids(client, count):
    first = getattr(client, "count", 0)
    first = first if first + count < CLIENT else 0
    client.count = first + count
    return int((now() - client.run.origin) * 10) * TICK + client.number * CLIENT + first


def tokens(client, table, rows, what):
    found = []
    for row in rows:
        token, wrong = examine(table, row, client.run.origin)
        found.append(token)
        if wrong:
            client.note("wrong-value", table=table, what=what, row=str(wrong), end=now())
    return found


def look(client, table, node=None, timeout=3):
    """The table's present names, and its description."""
    begin, reply = now(), client.cluster.call("GET", f"/v1/tables/{table}", node=node or client.any_node(), timeout=timeout)
    if reply.status == 200:
        about = reply.json()
        client.known[table] = {column["name"].partition("_")[0]: column["name"] for column in about["columns"]}, about, reply.headers["Turntable-Generation"]
        client.note("describe", table=table, begin=begin, end=now(), version=about["version"], rows=about["rows"], at_most=about.get("rows_at_most", False))
        return client.known[table]


def writer(client, pause, size):
    """Named by key or by number, alone or in a bundle, with repeats that come late. A third of the refused ones are given up."""
    late, numbers = [], dict.fromkeys(TABLES, 0)
    for _ in client.rounds(pause):
        table, count = client.random.choice(TABLES), client.random.randint(*size)
        first, bad, began = new_ids(client, count), client.chance(0.1), now()
        added = range(max(1, client.run.added.value - 6), client.run.added.value + 1)
        rows = [row_of(table, rid, client.run.origin) for rid in range(first, first + count)]
        lines = [json.dumps(row | ({f"d{n}": (row["rid"] + n) % 1000 for n in added} if "rid" in row and count < 100 else {})) for row in rows]
        if bad:
            lines.insert(client.random.randint(0, count), '{"rid": "bad"}')
        numbered, bundled = client.chance(0.4), client.chance(0.3)
        numbers[table] += numbered
        name = {"producer": client.name, "sequence": numbers[table]} if numbered else {"key": f"w{first}"}
        key = f"{client.name}/{numbers[table]}" if numbered else name["key"]
        client.note("write", table=table, key=key, first=first, count=count, bad=int(bad), begin=began)

        def attempt(node, timeout, table=table, key=key, name=name, lines=lines, bundled=bundled, query="?unknown=ignore" + "&bad_rows=divert" * bad):
            begin, body = now(), "".join(line + "\n" for line in lines)
            headers = {"Content-Type": "application/x-ndjson"}
            if bundled:
                reply = client.cluster.call("POST", "/v1/writes" + query, json.dumps({"_turntable_write": {"table": table, **name}}) + "\n" + body, node=node, timeout=timeout, headers=headers)
                answer = parsed(reply.text)
                status = answer["status"] if reply.status == 200 else reply.status
            else:
                headers |= {"Idempotency-Key": key} if "key" in name else {"Turntable-Producer": name["producer"], "Turntable-Sequence": str(name["sequence"])}
                reply = client.cluster.call("POST", f"/v1/tables/{table}/rows{query}", body, node=node, timeout=timeout, headers=headers)
                status, answer = reply.status, parsed(reply.text)
            return client.note("append", table=table, key=key, node=node, begin=begin, end=now(), status=status, answer=answer)
        event = attempt(client.any_node(), 5) if client.chance(0.3) else client.insist(attempt, client.run.key_life)
        if event["status"] == 200 and count < 100:
            late = [one for one in late if now() < one[0]][-300:] + [(began + (1e9 if numbered else client.run.key_life), attempt)]
            if client.chance(0.05):
                client.random.choice(late)[1](client.any_node(), 1)
            if client.chance(0.15):
                k, z, *_ = fields(table, first, client.run.origin)
                read(client, client.any_node(), table, [["k", "eq", k]] + [["z", "eq", z]] * client.chance(0.7), timeout=2)
        elif event["status"] != 200:
            time.sleep(0.1)


def any_key(client):
    return client.random.randrange(20 if client.chance(0.5) else KEYS) - 10


def any_filter(client, narrow=False):
    pick, key = client.random, any_key(client)
    g, x, age = pick.randrange(40), pick.randrange(-1000, 1000) / 4, int((now() - pick.uniform(0, KEEP)) * 10) * 100_000
    return pick.choice([
        [["k", "eq", key]], [["k", "eq", key], ["z", "eq", pick.choice(CENTS)]], [["k", "in", [any_key(client) for _ in range(6)]], ["z", "in", list(CENTS)]],
        [["g", "eq", g], ["x", "lt", x]], [["s", "eq", f"é{pick.randrange(3000)}"]], [["k", "ge", key], ["k", "lt", key + 9], ["g", "ne", g]], [["x", "eq", x]],
        [["g", "is", None], ["k", "lt", key]]] + [
        [["g", "eq", g]], [["g", "in", [g, g + 1]], ["at", "ge", age]], [["at", "is", None], ["x", "gt", x]], [["k", "in", [any_key(client) for _ in range(4)]], ["g", "lt", g]],
        [["ts", "ge", int(now() - client.run.origin) - 2]], [["at", "lt", age], ["g", "eq", g]]] * (not narrow))


def spelt(column, value):
    return f"{value / 100:.2f}" if column == "z" else text_of(value) if column == "at" else value


def for_http(where, names):
    return [f"{names[column]}.{op}." + ("null" if op == "is" else json.dumps([spelt(column, one) for one in value]) if op == "in" else str(spelt(column, value)))
            for column, op, value in where]


def for_sql(where, names, dialect="duckdb"):
    def constant(column, value):
        if column == "at" and dialect == "clickhouse":
            return f"fromUnixTimestamp64Micro(toInt64({value}))"
        if column == "at":
            return f"'{text_of(value)[:-1]}+00:00'" if dialect == "pyiceberg" else f"TIMESTAMP{'TZ' * (dialect == 'duckdb')} '{text_of(value)}'"
        return f"'{value}'" if column == "s" else f"toDecimal64('{spelt(column, value)}', 2)" if column == "z" and dialect == "clickhouse" else str(spelt(column, value))
    quote, signs = {"duckdb": '"', "pyiceberg": ""}.get(dialect, "`"), {"eq": "=", "ne": "!=", "lt": "<", "le": "<=", "gt": ">", "ge": ">="}
    return " AND ".join(f"{quote}{names[column]}{quote} " + ("IS NULL" if op == "is" else f"IN ({', '.join(constant(column, one) for one in value)})" if op == "in"
                                                             else f"{signs[op]} {constant(column, value)}") for column, op, value in where) or "true"


def read(client, node, table, where, timeout=20, **more):
    if not (known := client.known.get(table) or look(client, table)):
        return
    names, whole = known[0], bool(where) and client.chance(0.6)
    query = {"where": for_http(where, names), **more} | ({} if whole else {"columns": ",".join(names[name] for name in SHORT)})
    resumes, begin = "limit" in more and client.chance(0.5), now()
    reply = client.cluster.call("GET", f"/v1/tables/{table}/rows?" + urllib.parse.urlencode(query, doseq=True), node=node, timeout=timeout,
                                headers={"Turntable-Row-Ids": "true"} if resumes else {})
    about = {"table": table, "node": node, "begin": begin, "end": now(), "where": where, "status": reply.status, **{f"q_{key}": value for key, value in more.items()}}
    if reply.status != 200:
        client.known.pop(table, None) if reply.status == 400 else None
        return client.note("read", **about, error=reply.text[:300])
    rows, version = reply.lines(), int(reply.headers["Turntable-Version"])
    client.note("read", **about, version=version, got=tokens(client, table, rows, about), ids=[row["_turntable_row"] for row in rows] if resumes else None)
    if resumes and rows:
        time.sleep(client.random.choice([0, 0, 3]))
        query = {**query, "version": version, "from_row": rows[-1]["_turntable_row"] + 1}
        query.pop("as_of", None)
        begin, reply = now(), client.cluster.call("GET", f"/v1/tables/{table}/rows?" + urllib.parse.urlencode(query, doseq=True), node=client.any_node(), timeout=timeout,
                                                  headers={"Turntable-Generation": reply.headers["Turntable-Generation"]})
        about |= {"begin": begin, "end": now(), "status": reply.status, "q_version": version, "q_from_row": query["from_row"], "q_as_of": None}
        client.note("read", **about, **({"version": version, "got": tokens(client, table, reply.lines(), about)} if reply.status == 200 else {"error": reply.text[:300]}))


def read_something(client, node):
    table, pick = client.random.choice(TABLES), client.random
    if table not in client.known or client.chance(0.2):
        return look(client, table, node, 20)
    head, where = client.known.get(table, (0, {"version": 1}))[1]["version"], any_filter(client)
    version = max(1, head - pick.choice([0, 2, 20, 200, pick.randrange(head + 1)]))
    more = pick.choice([{}] * 5 + [{"version": version}] * 3 + [{"after": version}, {"as_of": stamp(now() - pick.choice([1, 5, 30]))},
                                                              {"version": version, "after": max(0, version - pick.randrange(60))}, {"version": version, "partial": "true"}])
    if client.chance(0.2):
        more, where = more | {"limit": pick.randint(1, 300)}, where if client.chance(0.5) else []
    elif client.chance(0.02):
        where = []
    read(client, node, table, where, **more)


def reader(client, node):
    for _ in client.rounds(0.15):
        in_background(read_something, client, node)


def deleter(client):
    for _ in client.rounds(0.7):
        table = client.random.choice(TABLES)
        if not (known := look(client, table)):
            continue
        where = [["x", "lt", client.random.randrange(-800, -400) / 4]] if client.chance(0.04) else any_filter(client, narrow=True)
        key, path = f"{client.name}-{next(client.numbers)}", f"/v1/tables/{table}/rows?" + urllib.parse.urlencode({"where": for_http(where, known[0])}, doseq=True)

        def attempt(node, timeout, table=table, key=key, where=where, path=path):
            return client.ask("delete", "DELETE", path, None, node, {"table": table, "key": key, "where": where}, timeout, headers={"Idempotency-Key": key})
        if client.insist(attempt, client.run.key_life)["status"] == 200:
            read(client, client.any_node(), table, where, timeout=2)


def come_back(client, table):
    """Gives a table its own name again, from wherever it is."""
    deadline = now() + 60
    while now() < deadline and client.cluster.call("GET", f"/v1/tables/{table}", node=client.any_node(), timeout=2).status != 200:
        client.cluster.call("PATCH", f"/v1/tables/{table}_away", {"name": table}, node=client.any_node(), timeout=2)
        client.cluster.call("POST", f"/v1/tables/{table}/undrop", {}, node=client.any_node(), timeout=2)
        time.sleep(0.05)


def changer(client, table):
    wider = {"k": "long", "ts": "long", "g": "long", "x": "double", "z": "decimal(24,2)"}
    for _ in client.rounds(client.run.change_every):
        if not (known := look(client, table)):
            come_back(client, table)
            continue
        (names, about, generation), pick, path = known, client.random, f"/v1/tables/{table}"
        types, added = {column["name"]: column["type"] for column in about["columns"]}, [name for name in names if name[0] == "d"]
        column, narrow = pick.choice(["k", "z", "ts", "g", "x", "s", "at"]), [name for name in wider if types[names[name]] != wider[name]]
        with client.run.added.get_lock():
            client.run.added.value += 1
        options = [("PATCH", f"/columns/{names[column]}", {"name": f"{column}_{next(client.numbers)}"}), ("POST", "/columns", {"name": f"d{client.run.added.value}", "type": "int"}),
                   ("PATCH", "/columns/st", {"type": types["st"][:-1] + f",c{next(client.numbers)}:long>"})]
        options += [("PATCH", f"/columns/{names[name]}", {"type": wider[name]}) for name in narrow[:1] and [pick.choice(narrow)]]
        options += [("DELETE", f"/columns/{names[name]}", None) for name in added[:1]]
        options += [("PATCH", "", {"name": f"{table}_away"}), ("DELETE", "", None)] * (table != PLAIN)
        options += [("PATCH", "", {"sort_by": pick.choice([[names["g"]], [names["s"], names["x"]], [names["k"]]])})] * (table not in KEYED)
        method, more, body = pick.choice(options)

        def attempt(node, timeout, method=method, path=path + more, body=body, generation=generation):
            return client.ask("alter", method, path, body, node, {"table": table, "method": method, "path": path, "body": body}, timeout, headers={"Turntable-Generation": generation})
        client.insist(attempt, 20)
        time.sleep(pick.choice([0, 0.1, 0.6]))
        come_back(client, table)
    time.sleep(2)
    come_back(client, table)


def historian(client, table):
    """Notes each version before it is trimmed, and which old rows an expiry has left."""
    head = 0
    while not client.run.done.is_set():
        known, begin = look(client, table), now()
        reply = known and client.cluster.call("GET", f"/v1/tables/{table}/versions?offsets=true" + f"&after={head - 2}" * (head > 2), node=client.any_node(), timeout=3,
                                              headers={"Turntable-Generation": known[2]})
        if known and reply.status == 200 and (versions := reply.lines()):
            client.note("history", table=table, begin=begin, end=now(), versions=versions)
            for one in [one for one in versions if one["kind"] == "expire" and one["version"] > head and table in KEYED and one.get("removed")]:
                in_background(audit, client, table, one)
            head = max(head, versions[-1]["version"])
        time.sleep(0.3)


def audit(client, table, expiry):
    """Notes nothing if it comes after an erasure, since the rows that it would then lack need not have expired in that version."""
    for _ in range(40):
        reply = client.cluster.call("GET", f"/v1/tables/{table}/rows?version={expiry['version']}&columns=rid&where=_turntable_version.gt.{max(0, expiry['version'] - 400)}",
                                    node=client.any_node(), timeout=3)
        if reply.status == 200:
            return client.note("audit", table=table, version=expiry["version"], end=now(), got=[row["rid"] for row in reply.lines()])
        time.sleep(0.3)


def follow(client, table, after, where, seconds, whole=False):
    """Returns the last mark."""
    if not (known := look(client, table)):
        time.sleep(0.05)
        return after
    node, lines, status, begin, version = client.any_node(), [], 0, now(), None
    query = {"follow": "true", "marks": "true", "where": for_http(where, known[0])} | ({} if after is None else {"after": after})
    query |= {} if whole else {"columns": ",".join([known[0][name] for name in SHORT] + ["_turntable_version"])}
    link = http.client.HTTPConnection(urllib.parse.urlsplit(client.cluster.url(node)).netloc, timeout=3)
    with contextlib.suppress(OSError, http.client.HTTPException):
        link.request("GET", f"/v1/tables/{table}/rows?" + urllib.parse.urlencode(query, doseq=True),
                     headers={"Authorization": f"Bearer {client.cluster.token}", "Turntable-Generation": known[2], "Turntable-Early-Marks": "true"})
        reply, text = link.getresponse(), b""
        status, version = reply.status, int(reply.headers.get("Turntable-Version", -1))
        while status == 200 and now() < begin + seconds and (piece := reply.read1()):
            *ended, text = (text + piece).split(b"\n")
            lines += [json.loads(line) for line in ended if line]
    link.close()
    marks, rows = [], []
    for line in lines:
        marks.append([len(rows), line["_turntable_mark"]]) if "_turntable_mark" in line else rows.append(line)
    client.note("follow", table=table, after=after, where=where, node=node, begin=begin, end=now(), status=status, version=version, marks=marks,
                got=tokens(client, table, rows, "follow"), versions=None if whole else [row["_turntable_version"] for row in rows])
    return None if status == 410 else marks[-1][1] if marks else after


def scribe(client, table):
    """Gets every change of a table. The judge checks that against the history and the acknowledgments, and then goes by it."""
    mark = client.run.first[table]
    while not client.run.done.is_set() and mark is not None:
        mark = follow(client, table, mark, [], 2)


def follower(client):
    for _ in client.rounds(0.2):
        table, where, mark = client.random.choice(TABLES), client.random.choice([any_filter(client), [["g", "lt", 3]], [["k", "lt", -7]], [["g", "is", None], ["k", "lt", 0]]]), None
        for _ in range(3):
            mark = follow(client, table, mark, where, 2, whole=True)
            time.sleep(client.random.choice([0, 0, 2]))


def kafka_settings(client):
    return {"bootstrap.servers": ",".join(client.cluster.parts[node]["kafka"] for node in client.cluster.nodes), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
            "sasl.username": "any", "sasl.password": client.cluster.token, "socket.timeout.ms": 5000, "socket.connection.setup.timeout.ms": 2000, "log_level": 0,
            "reconnect.backoff.max.ms": 1000, "client.id": "by-offset", "topic.metadata.propagation.max.ms": 600_000, "topic.metadata.refresh.interval.ms": 3000}


def python_settings(client):
    logging.disable(logging.CRITICAL)
    return {"bootstrap_servers": kafka_settings(client)["bootstrap.servers"], "security_protocol": "SASL_PLAINTEXT", "sasl_mechanism": "PLAIN", "sasl_plain_username": "any",
            "sasl_plain_password": client.cluster.token, "reconnect_backoff_max_ms": 1000}


def records(client, pause):
    """Records of one line or several, with bad lines, tombstones, and timestamps in no order."""
    for _ in client.rounds(pause):
        table = client.random.choice(TABLES)
        for _ in range(client.random.choice([1, 1, 6])):
            count = client.random.choice([1, 1, 1, 3])
            first, begin = new_ids(client, count), now()
            rows, bad = [row_of(table, rid, client.run.origin) for rid in range(first, first + count)], client.chance(0.05)
            lines, tombstone = [json.dumps(row) for row in rows], count == 1 and REMOVED in rows[0] and not bad and client.chance(0.6)
            if bad:
                lines.insert(client.random.randint(0, count), '{"rid": "bad"}')
                lines, count = (lines, count) if client.chance(0.5) else (["not JSON"], 0)
            about = {"table": table, "first": first, "count": count, "bad": int(bad), "tombstone": tombstone, "partition": rows[0]["k"] % 5, "begin": begin,
                     "timestamp": int(begin * 1000) - client.random.choice([0, 0, 0, 700, 5000])}
            client.note("record", **about)

            def told(error, offset, first=first, table=table):
                client.note("produced", table=table, first=first, end=now(), error=error and str(error), offset=offset)
            yield about, json.dumps({"k": rows[0]["k"], "z": rows[0]["z"]}).encode(), None if tombstone else "\n".join(lines).encode(), told


def librdkafka(client):
    from confluent_kafka import Producer
    producer = Producer(kafka_settings(client) | {"enable.idempotence": True, "message.timeout.ms": 0, "request.timeout.ms": 4000, "compression.type": "lz4"})
    for about, key, value, told in records(client, 0.02):
        producer.produce(about["table"], value, key, partition=about["partition"], timestamp=about["timestamp"], headers=[("first", str(about["first"]))],
                         on_delivery=lambda error, message, told=told: told(error, message.offset()))
        producer.poll(0)
    producer.flush(40)


def kafka_python(client):
    from kafka import KafkaProducer
    producer = KafkaProducer(**python_settings(client), request_timeout_ms=5000, delivery_timeout_ms=600_000, max_block_ms=120_000)
    for about, key, value, told in records(client, 0.06):
        sent = producer.send(about["table"], value, key=key, partition=about["partition"], timestamp_ms=about["timestamp"], headers=[("first", str(about["first"]).encode())])
        sent.add_callback(lambda answer, told=told: told(None, answer.offset)).add_errback(lambda error, told=told: told(error, None))
    with contextlib.suppress(Exception):
        producer.flush(40)


def heard(client, topic, partition, offset, timestamp, key, headers, value):
    return [topic, partition, offset, timestamp, key and key.decode(), (-1 if headers[0][0] == "turntable-cause" else int(headers[0][1])) if headers else None,
            tokens(client, topic, [json.loads(line) for line in value.splitlines()], f"record {offset}")]


def heard_by_librdkafka(client, message):
    return heard(client, message.topic(), message.partition(), message.offset(), message.timestamp()[1], message.key(), message.headers(), message.value())


def member(client, life):
    """One of a group's members, which leaves and joins again."""
    from confluent_kafka import Consumer
    while not client.run.done.is_set():
        consumer = Consumer(kafka_settings(client) | {"group.id": "all", "auto.offset.reset": "earliest", "auto.commit.interval.ms": 500, "session.timeout.ms": 6000,
                                                      "heartbeat.interval.ms": 1000, "partition.assignment.strategy": "cooperative-sticky"})
        until = now() + life if now() + 2 * life < client.run.until else 1e18
        consumer.subscribe(list(TABLES))
        while now() < until and not client.run.done.is_set():
            messages = consumer.consume(5000, 0.3)
            if got := [heard_by_librdkafka(client, one) for one in messages if not one.error()]:
                client.note("consumed", end=now(), records=got)
            for error in [described(one) for one in messages if one.error()]:
                client.note("member-error", end=now(), **error)
        consumer.close()


def python_member(client):
    from kafka import KafkaConsumer
    consumer = KafkaConsumer(*KEYED, **python_settings(client), client_id="by-offset", group_id="python", auto_offset_reset="earliest", session_timeout_ms=6000, heartbeat_interval_ms=1000)
    while not client.run.done.is_set():
        try:
            if got := [heard(client, one.topic, one.partition, one.offset, one.timestamp, one.key, one.headers, one.value) for some in consumer.poll(300, 5000).values() for one in some]:
                client.note("consumed", end=now(), records=got)
        except Exception as error:  # noqa: BLE001 - any failure is an outcome
            client.note("consumer-error", end=now(), error=repr(error)[:200])
            time.sleep(0.3)


def seeker(client):
    """Asks for a partition's ends and for an offset by time, and reads a stretch from there or from anywhere."""
    from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition
    consumer = Consumer(kafka_settings(client) | {"group.id": client.name, "enable.auto.commit": False, "auto.offset.reset": "error", "enable.partition.eof": True, "fetch.wait.max.ms": 100})
    for _ in client.rounds(0.1):
        table, partition, begin = client.random.choice(TABLES), client.random.choice([0, 1, 2, 3, 4, client.random.randrange(16)]), now()
        about, when = {"table": table, "partition": partition}, int((now() - client.random.choice([0, 1, 3, 10, 30]) * client.random.random()) * 1000)
        try:
            low, high = consumer.get_watermark_offsets(TopicPartition(table, partition), 3)
            client.note("ends", **about, begin=begin, end=now(), low=low, high=high)
            begin, found = now(), consumer.offsets_for_times([TopicPartition(table, partition, when)], 3)[0]
        except (KafkaException, TypeError):
            continue
        if not found.error:
            client.note("by-time", **about, begin=begin, end=now(), when=when, offset=found.offset)
        offset, got, ended, begin = client.random.choice([low, max(low, found.offset), client.random.randint(max(0, low - 200), max(high, low))]), [], None, now()
        consumer.assign([TopicPartition(table, partition, offset)])
        while now() < begin + 1.5 and not ended and len(got) < 400:
            for one in consumer.consume(400, 0.1):
                if not one.error() and not ended:
                    got.append(heard_by_librdkafka(client, one))
                elif one.error() and not ended:
                    ended = ["end", one.offset()] if one.error().code() == KafkaError._PARTITION_EOF else ["error", str(one.error()), one.offset()]
        consumer.unassign()
        client.note("stretch", **about, begin=begin, end=now(), offset=offset, records=got, ended=ended)


class Door(http.server.ThreadingHTTPServer):
    """Sends an engine's requests to any node, repeats a commit until it has a verdict, and notes the versions loaded and the commits' names."""
    daemon_threads = True

    def __init__(self, client):
        super().__init__(("127.0.0.1", 0), Relay)
        self.client, self.url, self.loads, self.commits = client, f"http://127.0.0.1:{self.server_port}", [], []
        in_background(self.serve_forever)

    def handle_error(self, *_):
        pass


class Relay(http.server.BaseHTTPRequestHandler):
    def relay(self):
        door, body = self.server, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        client, headers = door.client, {name: value for name, value in self.headers.items() if name.lower() not in ("upgrade", "host", "accept-encoding", "content-length", "authorization", "content-type", "expect")}
        keys = b'"requirements"' in body and [str(update["snapshot"]["snapshot-id"]) for change in json.loads(body).get("table-changes", [json.loads(body)])
                                              for update in change["updates"] if "snapshot" in update]

        loads, commits = door.loads, door.commits  # The engine may give up, and begin its next statement.
        if keys:
            commits.append({"keys": keys, "body": hash(body), "status": 0, "text": "", "end": now()})

        def attempt(node, timeout):
            reply = client.cluster.call(self.command, self.path, body or None, node=node, timeout=timeout, headers=headers, token=self.headers["Authorization"].split()[1])
            if keys:
                commits.append({"keys": keys, "body": hash(body), "status": reply.status, "text": reply.text[:300] * (reply.status != 200), "end": now()})
            return {"status": reply.status, "reply": reply}
        if keys:
            time.sleep(client.random.choice([0, 0, 0, 1]))
        reply = client.insist(attempt, 10)["reply"]
        if self.command == "GET" and reply.status == 200 and (loaded := re.search(r'"last-sequence-number": ?(\d+)', reply.text)):
            loads.append(int(loaded[1]))
        answer = reply.text.encode()
        self.send_response(reply.status or 504)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(answer)))
        self.end_headers()
        self.wfile.write(answer)

    do_GET = do_HEAD = do_POST = do_DELETE = relay

    def log_message(self, *_):
        pass


def statements(client, engine):
    """UPDATE, MERGE, DELETE and INSERT at the engine's default isolation."""
    import _engines_common as engines
    logging.disable(logging.CRITICAL)
    door, session = Door(client), None
    for _ in client.rounds(0.4):
        table, where, begin = client.random.choice(TABLES), any_filter(client, narrow=True), now()
        if not (known := look(client, table)):
            continue
        names, tag, kind = known[0], next(client.numbers) * 100 + client.number, client.random.choice(["delete", "insert"] if engine == "pyiceberg" else ["update", "update", "merge", "delete", "insert"])
        first, quote, target = new_ids(client, 4), '"' if engine == "duckdb" else "`", f"tt.default.{table}"
        rows, door.loads, door.commits, error = [row_of(table, rid, client.run.origin, whole=True) for rid in range(first, first + 4)], [], [], None
        try:
            if engine == "pyiceberg":
                import pyarrow
                loaded = engines.pyiceberg(client.cluster, url=door.url).load_table(f"default.{table}")
                names = {name.partition("_")[0]: name for name in loaded.schema().column_names}
                typed = [{names[name]: decimal.Decimal(value) if name == "z" else value and datetime.datetime.fromisoformat(value) if name == "at" else value for name, value in row.items()} for row in rows]
                loaded.delete(for_sql(where, names, engine)) if kind == "delete" else loaded.append(pyarrow.Table.from_pylist(typed, loaded.schema().as_arrow()))
            else:
                session = session or (engines.duckdb(client.cluster, url=door.url) if engine == "duckdb" else engines.spark(client.cluster, url=door.url))
                sql = session.execute if engine == "duckdb" else lambda text: session.sql(text).collect()
                tagged, simple = f"rid % {TAG} + {tag * TAG}", ["rid", "k", "z", "ts", "g", "x", "s", "at"]
                if kind == "merge":
                    where = [["k", "in", sorted({any_key(client) for _ in range(3)})]]
                    sql(f"MERGE INTO {target} t USING (SELECT * FROM (VALUES {', '.join(f'({k})' for k in where[0][2])}) v(wanted)) w ON t.{names['k']} = w.wanted WHEN MATCHED THEN UPDATE SET rid = t.{tagged}")
                elif kind == "insert":
                    rows = [row for row in rows if row["g"] is None] or rows  # The others would need their struct.
                    extra = re.findall(r"(c\d+):", next(column["type"] for column in known[1]["columns"] if column["name"] == "st"))
                    inner = lambda row: "NULL" if not row["st"] else (f"{{'a': {row['g']}, 'b': '{row['s']}'" + "".join(f", '{name}': NULL" for name in extra) + "}" if engine == "duckdb"
                                                                      else f"named_struct('a', {row['g']}, 'b', '{row['s']}'" + "".join(f", '{name}', NULL" for name in extra) + ")")
                    value = lambda name, one: "NULL" if one is None else f"TIMESTAMP{'TZ' * (engine == 'duckdb')} '{one}'" if name == "at" else f"'{one}'" if name == "s" else str(one)
                    sql(f"INSERT INTO {target} ({', '.join(quote + names[name] + quote for name in simple)}, st) VALUES "
                        + ", ".join(f"({', '.join(value(name, row[name]) for name in simple)}, {inner(row)})" for row in rows))
                else:
                    sql(f"{f'UPDATE {target} SET rid = {tagged}' if kind == 'update' else f'DELETE FROM {target}'} WHERE {for_sql(where, names, engine)}")
        except Exception as failure:  # noqa: BLE001 - any failure is an outcome
            error, session = " ".join(f"{type(failure).__name__} {failure}".split())[:400], session if engine == "spark" else None
        client.note("statement", engine=engine, table=table, kind=kind, where=where, tag=tag, rids=[row["rid"] for row in rows], begin=begin, end=now(), error=error,
                    loads=door.loads, commits=door.commits)


def queries(client, engine):
    import _engines_common as engines
    logging.disable(logging.CRITICAL)
    socket.setdefaulttimeout(10)
    sessions = {}
    for _ in client.rounds(0.5):
        table, where, node, version = client.random.choice(TABLES), any_filter(client), client.any_node(), None
        base = "iceberg" if engine == "clickhouse" else client.random.choice(["iceberg", "iceberg", "iceberg/rw", "iceberg/published"])
        if not (known := look(client, table, node)):
            continue
        names, url, begin = known[0], client.cluster.url(node), now()
        try:
            if engine == "duckdb":
                sessions[node, base] = db = sessions.get((node, base)) or engines.duckdb(client.cluster, base, url)
                rows = db.execute(f"SELECT * FROM tt.default.{table} WHERE {for_sql(where, names)}").to_arrow_table().to_pylist()
            elif engine == "clickhouse":
                import chdb.session
                import pyarrow
                db, store = sessions.setdefault("one", sessions.get("one") or chdb.session.Session()), client.cluster.info["store"]
                db.query("SET allow_database_iceberg = 1, session_timezone = 'UTC', max_threads = 1, s3_retry_attempts = 2")
                db.query(f"""CREATE DATABASE IF NOT EXISTS `{node}` ENGINE = DataLakeCatalog('{url}/iceberg') SETTINGS catalog_type = 'rest', warehouse = 'turntable',
                             auth_header = 'Authorization: Bearer {client.cluster.token}', storage_endpoint = '{store["endpoint"]}/{store["bucket"]}', vended_credentials = true""")
                db.query("SELECT 1")
                data = db.query(f"SELECT * EXCEPT st FROM `{node}`.`default.{table}` WHERE {for_sql(where, names, engine)}", "ArrowStream").bytes()
                rows = pyarrow.ipc.open_stream(data).read_all().to_pylist() if data else []
            else:
                loaded = engines.pyiceberg(client.cluster, base, url).load_table(f"default.{table}")
                old = client.random.choice(loaded.snapshots() or [None]) if client.chance(0.3) else None
                schema = loaded.schemas()[old.schema_id] if old else loaded.schema()
                names, version = {name.partition("_")[0]: name for name in schema.column_names}, old and old.sequence_number
                rows = loaded.scan(for_sql(where, names, engine), snapshot_id=old and old.snapshot_id).to_arrow().to_pylist()
        except Exception as error:  # noqa: BLE001 - any failure is an outcome
            sessions.pop((node, base), None)
            client.note("engine-error", engine=engine, table=table, base=base, begin=begin, end=now(), error=" ".join(repr(error).split())[:400])
            continue
        client.note("query", engine=engine, table=table, base=base, where=where, node=node, begin=begin, end=now(), version=version, got=tokens(client, table, rows, f"{engine} {base} {version}"))


def increments(client):
    """Reads each table's new rows from one load to the next, as a stream does."""
    import _engines_common as engines
    logging.disable(logging.CRITICAL)
    socket.setdefaulttimeout(10)
    last = {}
    for _ in client.rounds(0.4):
        table, base, begin = client.random.choice(TABLES[:2] * 3 + KEYED), client.random.choice(["iceberg", "iceberg", "iceberg/published"]), now()
        try:
            loaded = engines.pyiceberg(client.cluster, base, client.cluster.url(client.any_node())).load_table(f"default.{table}")
            was, last[table, base] = last.get((table, base)), loaded.current_snapshot()
            if was and last[table, base] and was.snapshot_id != last[table, base].snapshot_id:
                rows = loaded.incremental_append_scan(from_snapshot_id_exclusive=was.snapshot_id, selected_fields=("rid",)).to_arrow()
                client.note("increment", table=table, base=base, begin=begin, end=now(), after=was.sequence_number, version=last[table, base].sequence_number, got=rows["rid"].to_pylist())
        except Exception as error:  # noqa: BLE001 - any failure is an outcome
            client.note("engine-error", engine="incremental", table=table, base=base, begin=begin, end=now(), error=" ".join(repr(error).split())[:400])


def other_doors(client):
    """Reads in Arrow by the Python client, and in CSV."""
    import turntable
    database = turntable.Client([client.cluster.url(node) for node in client.cluster.nodes], client.cluster.token, try_timeout=2, retry_for=3)
    for _ in client.rounds(0.3):
        table, where, after = client.random.choice(TABLES), any_filter(client), {}
        if not (known := look(client, table)):
            continue
        after = {"after": max(0, known[1]["version"] - 40)} if client.chance(0.3) else {}
        about = {"table": table, "where": where, "status": 200, "begin": now(), **{f"q_{key}": value for key, value in after.items()}}
        if client.chance(0.5):
            with contextlib.suppress(turntable.TurntableError):
                rows = database.read(table, where=for_http(where, known[0]), **after)
                client.note("read", **about, format="arrow", end=now(), version=int(rows.schema.metadata[b"turntable.version"]), got=tokens(client, table, rows.to_pylist(), "arrow"))
        elif (reply := client.cluster.call("GET", f"/v1/tables/{table}/rows?" + urllib.parse.urlencode({"where": for_http(where, known[0]), **after}, doseq=True),
                                           node=client.any_node(), timeout=3, headers={"Accept": "text/csv"})).status == 200:
            typed = lambda name, text: None if text == "" else text if name.partition("_")[0] in ("z", "s", "at") else json.loads(text)
            rows = [{name: typed(name, text) for name, text in row.items()} for row in csv.DictReader(io.StringIO(reply.text))]
            client.note("read", **about, format="csv", end=now(), version=int(reply.headers["Turntable-Version"]), got=tokens(client, table, rows, "csv"))
