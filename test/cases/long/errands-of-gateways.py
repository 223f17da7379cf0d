# needs: python kafka
"""P124 and P126 to P132: gateways, buffered writers, lookups, arrays of tokens, quotas and moving topics, recorded under faults and then judged.
FAULTS lists the faults, EPOCH is the epoch in milliseconds, IDLE adds so many tables that are seldom written,
SEED fixes the faults' victims, and RECORD names a file for the record."""
import collections
import concurrent.futures
import http.server
import itertools
import json
import os
import pathlib
import random
import re
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

sys.path += map(str, pathlib.Path(".venv-kafka/lib").glob("*/site-packages"))
import _durability_parts as disks
import turntable
from _ingest_kafka import Librdkafka, _varint
from harness import Cluster, Reply, expect, main, wait_until

now, Event = time.monotonic, dict[str, Any]
FAULTS = os.environ.get("FAULTS", "kill pause cut cut-catalog rollback lose").split()
EPOCH = int(os.environ.get("EPOCH", "500"))
IDLE = [f"idle_{n}" for n in range(int(os.environ.get("IDLE", "0")))]
TOPICS = {"moving.v1": ["k_a", "k_b", "k_c"], "evolving.v1": ["e_a", "e_b"]}
QUOTA = 3000
record: dict[str, list[Event]] = collections.defaultdict(list)
acked: list[Event] = []
wanted: collections.deque[int] = collections.deque(maxlen=30)
numbers, done = itertools.count(1), threading.Event()


def note(kind: str, **event: Any) -> Event:
    record[kind].append(event := {"end": now(), **event})
    return event


def rounds(pause: float) -> Iterator[int]:
    return itertools.takewhile(lambda _: not done.wait(pause), itertools.count())


def ask(c: Cluster, *request: Any, **options: Any) -> Reply:
    return c.call(*request, **{"node": random.randrange(3), "timeout": 1.5, **options})


def wrote(**event: Any) -> None:
    if note("write", **event)["status"] == 200 and event["table"] == "hot":
        acked.append(event)


def gateway(c: Cluster) -> None:
    """Each request also has a bad row, a missing table, and its first write twice. One refused write in four is given up."""
    pending: dict[int, str] = {}
    for _ in rounds(0.08):
        pending |= {next(numbers): random.choice(["hot", "hot", random.choice(IDLE or ["cold"])]) for _ in range(6 - len(pending))}
        sent = [(n, table, f"v{n}") for n, table in pending.items()]
        sent = [*sent[:3], (next(numbers), "hot", {"bad": 1}), (next(numbers), "missing", ""), *sent[3:], sent[0]]
        lines = [line for n, table, val in sent for line in ({"_turntable_write": {"table": table, "producer": "g", "sequence": n}}, {"id": n, "val": val})]
        begin, reply = now(), ask(c, "POST", "/v1/writes", lines)
        answers = reply.lines() if reply.status == 200 else [{"status": reply.status}] * len(sent)
        for (n, table, val), answer in zip(sent, answers, strict=True):
            wrote(**{**answer, "id": n, "table": table, "begin": begin, "sound": val == f"v{n}"})
            if answer["status"] == 200 or answer["status"] not in (0, 504) and random.random() < 0.25:
                pending.pop(n, None)


def buffered(c: Cluster) -> None:
    def ended(future: Any, **write: Any) -> None:
        if error := future.exception():
            wrote(**write, status=504 if isinstance(error, turntable.OutcomeUnknown) else getattr(error, "status", 503), detail=repr(error))
        else:
            wrote(**write, status=200, version=future.result().version, duplicate=future.result().duplicate, buffered=True)
    writer = turntable.Client([c.url(n) for n in c.nodes], c.token).writer()
    for _ in rounds(0.02):
        n, table, begin = next(numbers), random.choice(["hot", "cold"]), now()
        future = writer.append(table, {"id": n, "val": f"v{n}"}, **({"producer": "b", "sequence": n} if n % 2 else {}))
        future.add_done_callback(lambda f, n=n, table=table, begin=begin: ended(f, id=n, table=table, begin=begin, sound=True))
    try:
        writer.close()
    except turntable.TurntableError as error:
        print("close:", error)


def deleter(c: Cluster) -> None:
    """Deletes rows that the readers have been asking for."""
    for _ in rounds(0.1):
        if not acked:
            continue
        wanted.append(n := random.choice(acked[-300:])["id"])
        begin = now()
        time.sleep(0.15)
        while (reply := ask(c, "DELETE", f"/v1/tables/hot/rows?where=id.eq.{n}&keep_copies=true", headers={"Idempotency-Key": f"d{n}"})).status != 200:
            time.sleep(0.1)
        note("delete", id=n, begin=begin, **reply.json())


def reader(c: Cluster, node: int) -> None:
    for _ in rounds(0.02):
        if not acked or not wanted:
            continue
        n, after = random.choice([acked[-1]["id"], random.choice(acked)["id"], wanted[-1], wanted[-min(2, len(wanted))], wanted[0]]), 0
        if random.random() < 0.4:
            n, after = random.choice([n, None]), max(0, acked[-1]["version"] - random.choice([1, 3, 30]))
        query = [random.choice([f"where=id.eq.{n}", f"where=val.eq.v{n}"])] * bool(n) + [f"after={after}"] * bool(after)
        begin, reply = now(), c.call("GET", "/v1/tables/hot/rows?" + "&".join(query), node=node, timeout=3)
        if reply.status == 200:
            note("read", id=n, after=after, node=node, begin=begin, version=int(reply.headers["Turntable-Version"]), rows=reply.lines())
        else:
            note("failed read", status=reply.status, detail=reply.text[:200])


def token_maker(c: Cluster) -> None:
    for n in rounds(0.4):
        reply = ask(c, "POST", "/v1/tokens", json.dumps([{"name": f"t{n}-{i}", "right": "read"} for i in range(20)]))
        note("array", n=n, status=reply.status)
        for i, made in enumerate(reply.json()[:3] if reply.status in (200, 201) else []):
            use(c, token := note("token", name=made["name"], secret=made["token"], doomed=None, revoked=None), random.randrange(3))
            if i:
                token["doomed"] = now()
                token["revoked"] = now() if ask(c, "DELETE", f"/v1/tokens/{made['name']}").status in (200, 204) else None


def use(c: Cluster, token: Event, node: int) -> None:
    note("use", name=token["name"], node=node, begin=now(), status=ask(c, "GET", "/v1/cluster", token=token["secret"], node=node).status)


def token_user(c: Cluster, node: int) -> None:
    for _ in rounds(0.03):
        if record["token"]:
            use(c, random.choice(record["token"][-random.choice([15, 60, 0]):]), node)


def greedy(c: Cluster, token: str) -> None:
    for _ in rounds(0.05):
        reply = ask(c, "POST", "/v1/writes", [{"_turntable_write": {"table": "greedy"}}, {"id": (n := next(numbers)), "val": "x" * 940}], token=token)
        note("greedy", id=n, status=reply.lines()[0]["status"] if reply.status == 200 else reply.status)


def mover(c: Cluster) -> None:
    for _ in rounds(1):
        topic = random.choice(list(TOPICS))
        note("move", status=ask(c, "PUT", f"/v1/topics/{topic}", {"table": random.choice(TOPICS[topic]), "evolve": topic == "evolving.v1"}).status)


def fields(n: int) -> dict[str, int]:
    """Later records have more fields. The number of fields is the schema's id."""
    return {"id": n} | {f"f{i}": n + i for i in range(n // 400)}


class Registry(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        count = int(self.path.partition("?")[0].split("/")[3])
        schema = {"type": "record", "name": "r", "fields": [{"name": name, "type": "long"} for name in fields((count - 1) * 400)]}
        self.send_response_only(200)
        self.end_headers()
        self.wfile.write(json.dumps({"schema": json.dumps(schema)}).encode())


def produce(producer: Librdkafka) -> None:
    for n in rounds(0.01):
        avro = b"\0" + len(fields(n)).to_bytes(4, "big") + b"".join(map(_varint, fields(n).values()))
        producer.sent_at.append(now())
        producer.produce(n, avro if producer.topic == "evolving.v1" else json.dumps({"id": n, "val": "x" * 40}), n % 4)


def harm(c: Cluster, fault: str, victim: str) -> None:
    """The victim of a rollback or a lost catalog sleeps through it with its caches, and the others crash."""
    others = [node for node in c.nodes if node != victim]
    if fault in ("rollback", "lose"):
        disks.copy_disk(c, "catalog-1", old := f"old{next(numbers)}")
        time.sleep(1.5)
        c.pause(victim), c.kill(*others)
        if fault == "rollback":
            disks.swap_disk(c, "catalog-1", f"not-{old}", old)
            c.start(*others)
        if fault == "lose" or not c.await_ready(*others, seconds=6):
            c.kill(*others)
            backup = [c.directory / f"{old}.backup"] * (fault == "rollback")
            disks.must(disks.tool(c, "backup", *backup)) if backup else disks.lose_catalog(c)
            disks.must(disks.tool(c, "restore", *backup, "--overwrite"))
            c.start(*others)
        assert c.await_ready(*others)
    elif fault.startswith("cut"):
        c.cut([victim], ["catalog-1"] + [*others, "store"] * (fault == "cut"))
    else:
        getattr(c, fault)(victim)
    time.sleep(2 if fault in ("kill", "rollback", "lose") else 7)
    c.heal(), c.resume(victim)
    c.start(*[victim] * (fault == "kill"))
    expect(c.await_ready(seconds=15), f"P72: not every node is ready 15 s after {fault}")


def judge() -> dict[str, list[Any]]:
    broken, checks, never = collections.defaultdict(list), collections.Counter(), float("inf")

    def check(promise: str, holds: object, *evidence: Any) -> None:
        checks[promise] += 1
        if not holds:
            broken[promise].append(evidence)
    final = record["final"][0]
    stored = collections.Counter(row["id"] for table in ("hot", "cold", "greedy", *IDLE) for row in final[table])
    landed = {row["id"]: (table, row["_turntable_version"]) for table in ("hot", "cold", *IDLE) for row in final[table]}
    deleted = {d["id"]: d["version"] for d in reversed(record["delete"])}
    vague = set(deleted) - {d["id"] for d in record["delete"] if d["rows"]}  # Their keys were forgotten, so they went no later than that version.
    attempts = collections.defaultdict(list)
    for w in record["write"]:
        attempts[w["id"]].append(w)
        check("P124 answers", w["status"] in (0, 429, 503, 504) or (w["status"] == 200) == w["sound"], w)
        if w["status"] == 200:
            check("P124 P126 once", landed.setdefault(w["id"], (w["table"], w["version"])) == (w["table"], w["version"]) and stored[w["id"]] == (w["id"] not in deleted), w, landed[w["id"]])
    for n, tried in attempts.items():
        check("P124 P126 refusals", stored[n] <= any(w["status"] in (0, 200, 504) for w in tried) and sum(w.get("duplicate") is False for w in tried) <= 1, tried)
    by_version = collections.defaultdict(list)
    for n, (table, version) in landed.items():
        by_version[version] += [n] * (table == "hot")
    told = sorted((e["end"], e["version"]) for e in record["delete"] + record["read"] + [w for w in record["write"] if w["status"] == 200 and w["table"] == "hot"])[::-1]
    newest = 0
    for r in sorted(record["read"], key=lambda r: r["begin"]):
        while told and told[-1][0] < r["begin"]:
            newest = max(newest, told.pop()[1])
        check("P127 fresh", r["version"] >= newest, r, newest)
        candidates = [r["id"]] if r["id"] else [n for v in range(r["after"], r["version"] + 1) for n in by_version[v]]
        due = [n for n in sorted(candidates) if r["after"] < landed[n][1] <= r["version"] < deleted.get(n, never)]
        excused = vague & set(due)
        check("P128 rows", sorted((row["id"], row["val"]) for row in r["rows"] if row["id"] not in excused) == [(n, f"v{n}") for n in due if n not in excused], r, due)
    tokens = {t["name"]: t for t in record["token"]}
    for u in record["use"]:
        t = tokens[u["name"]]
        if u["begin"] > (t["revoked"] or never) + 5:
            check("P130 revoked", u["status"] != 200, u, t["revoked"])
        elif u["end"] < (t["doomed"] or never):
            check("P129 works", u["status"] not in (401, 403), u, t["end"])
    for t in tokens.values():
        check("P130 list", t["name"] not in final["tokens"] if t["revoked"] else t["doomed"] or t["name"] in final["tokens"], t["name"])
    for a in record["array"]:
        left = sum(f"t{a['n']}-{i}" in final["tokens"] for i in range(3, 20))
        check("P129 all or none", left in {200: [17], 201: [17], 0: [0, 17], 504: [0, 17]}.get(a["status"], [0]), a, left)
    for g in record["greedy"]:
        check("P131 HTTP", stored[g["id"]] in {200: [1], 0: [0, 1], 504: [0, 1]}.get(g["status"], [0]), g)
    seconds = record["greedy"][-1]["end"] - record["greedy"][0]["end"]
    check("P131 rate", 1000 * len(final["greedy"]) <= 2 * QUOTA * (seconds + 5), len(final["greedy"]), seconds)
    for k in record["kafka"]:
        rows = [row for table in TOPICS[k["topic"]] for row in final[table]]
        copies = collections.Counter(row["id"] for row in rows)
        for n, error in enumerate(k["answers"]):
            check(f"P131 P132 {k['topic']}", error == "" and copies[n] == 1, n, error, copies[n])
        for table, partition in itertools.product(TOPICS[k["topic"]], range(4)):
            check("P132 order", (own := [row["id"] for row in final[table] if row["id"] % 4 == partition]) == sorted(own), table, partition)
        for row in rows if k["topic"] == "evolving.v1" else []:
            check("P132 fields", {name: value for name, value in row.items() if value is not None and name not in ("_turntable_value", "_turntable_arrived")} == fields(row["id"]), row)
    print(dict(checks), f"{len(deleted)} deletes, {len(vague)} vague; {1000 * len(final['greedy']) / seconds:.0f} bytes a second under the quota")
    return broken


def case() -> None:
    registry = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Registry)
    threading.Thread(target=registry.serve_forever, daemon=True).start()
    threading.excepthook = lambda failure: note("crash", error=repr(failure.exc_value))
    c = Cluster("--nodes 3 --store-latency 10ms", epoch_length=f"{EPOCH}ms", erase_within="7d" if IDLE else f"{120 * EPOCH}ms",
                schema_registry=f"http://127.0.0.1:{registry.server_port}")
    tables = ["hot", "cold", "greedy", *TOPICS["moving.v1"], *IDLE]
    pool = concurrent.futures.ThreadPoolExecutor(16)
    list(pool.map(c.create, tables))
    for topic, (table, *_) in TOPICS.items():
        c.call("PUT", f"/v1/topics/{topic}", {"table": table, "evolve": topic == "evolving.v1"}).ok()
    slow, throttled = (c.new_token(name, "append", quota={"bytes_per_second": rate}) for name, rate in (("slow", QUOTA), ("throttled", 2 * QUOTA)))
    settings = {"enable_idempotence": True, "request_timeout_ms": 4000, "socket_timeout_ms": 5000, "socket_connection_setup_timeout_ms": 2000}
    producers = [Librdkafka(c, "moving.v1", sasl_password=throttled, **settings), Librdkafka(c, "evolving.v1", **settings)]
    jobs: list[tuple[Callable[..., None], ...]] = [(job, c) for job in (gateway, gateway, gateway, buffered, deleter, token_maker, mover)]
    jobs += [(greedy, c, slow), *((produce, p) for p in producers), *((job, c, n) for job in (reader, reader, token_user) for n in range(3))]
    threads = [threading.Thread(target=job, args=args, daemon=True) for job, *args in jobs]
    for thread in threads:
        thread.start()
    draw = random.Random(os.environ.get("SEED", "1"))
    for fault in FAULTS:
        time.sleep(3)
        print(note("fault", fault=fault, victim=(victim := draw.choice(c.nodes))))
        harm(c, fault, victim)
    time.sleep(6)
    done.set()
    assert wait_until(lambda: not any(thread.is_alive() for thread in threads), 70)
    wait_until(lambda: not any(p.unanswered() for p in producers), 60)
    for p in producers:
        note("kafka", topic=p.topic, answers=[p.answers.get(n) for n in range(len(p.sent_at))])
        print(p.topic, f"waited {max(p.delays.values()):.1f} s at most")
    print([line for node in c.nodes for line in c.call("GET", "/metrics", node=node).text.splitlines() if re.match(r"turntable_\w*(deleted|garbage|erased|cache_bytes)", line)])
    c.kill(*c.nodes)  # The last reads must come from the store.
    disks.start(c)
    there = [table["name"] for table in c.call("GET", "/v1/tables").ok().json()["tables"]]
    note("final", tokens=[t["name"] for t in c.call("GET", "/v1/tokens").ok().json()["tokens"]],
         **dict(pool.map(lambda table: (table, c.rows(table, "?columns=id,_turntable_version")), tables)),
         **{table: c.rows(table) if table in there else [] for table in TOPICS["evolving.v1"]})
    pathlib.Path(os.environ.get("RECORD", os.devnull)).write_text(json.dumps(record))
    print({kind: dict(collections.Counter(e["status"] for e in record[kind])) for kind in ("write", "failed read", "array", "use", "greedy", "move")})
    print(collections.Counter(v["kind"] for v in c.versions("hot")))
    broken = judge()
    expect(not broken, "; ".join(f"{promise}, {len(cases)} times: {str(cases[:3])[:900]}" for promise, cases in broken.items()))
    expect(not (verified := c.cli("verify")).returncode, f"P89: {verified.stdout[-500:]} {verified.stderr[-500:]}")
    assert not record["crash"], record["crash"]


main(case)
