"""Errands over HTTP, Kafka and the command. _errands_run.py says what an errand is."""
import base64, collections, contextlib, copy, glob, http.client, itertools, os, pathlib, re, socket, ssl, stat, subprocess, sys, tempfile, time, urllib.parse

from harness import wait_until
from _durability_parts import keys, s3
from _errands_run import EPOCH, ERASE_WITHIN, SKEW, events_of
from _ingest_kafka import Connection, Librdkafka, batch, with_kafkajs
from _mixed_clients import in_background, now, stamp

sys.path += ["python", *glob.glob(".venv-kafka/lib/*/site-packages")]


def held_request(client, path, body, headers, seconds):
    """Sends a write but for its last byte, and that one later."""
    with contextlib.suppress(OSError, http.client.HTTPException):
        link = http.client.HTTPConnection(urllib.parse.urlsplit(client.cluster.url(client.any_node())).netloc, timeout=30)
        link.request("POST", path, body[:-1], {"Authorization": f"Bearer {client.cluster.token}", "Content-Length": str(len(body)), **headers})
        time.sleep(seconds)
        link.send(body[-1:].encode())
        link.getresponse().read()


def slow_repeats(client):
    """A repeat begins within 27 epochs of its write, and takes up to 58 more to arrive."""
    client.create("slow", id="long")
    acknowledged, repeats = [], []
    for n, _ in enumerate(client.rounds(0.15)):
        body, headers, began = f'{{"id": {n}}}\n', {"Idempotency-Key": f"key-{n}"}, now()

        def repeat(body=body, headers=headers, after=client.random.uniform(0, 27 * EPOCH), seconds=client.random.uniform(0, 58 * EPOCH), began=began):
            time.sleep(max(0, began + after - now()))
            if now() < began + 28 * EPOCH:
                held_request(client, "/v1/tables/slow/rows", body, headers, seconds)
        repeats.append(in_background(repeat))
        if client.cluster.append("slow", body, headers=headers, node=client.any_node(), timeout=2).status == 200:
            acknowledged.append(n)
    for thread in repeats:
        thread.join()
    client.await_calm()
    count = client.count("slow")
    client.verdict("P15", "slow-repeat-landed-twice", max(count.values()) == 1, count.most_common(3))
    client.verdict("P1", "acknowledged-and-lost", count.keys() >= set(acknowledged), set(acknowledged) - count.keys())


def late_repeats(client):
    """Writes carry their generation, and any attempt may come again much later, while their table's name passes on."""
    client.create("rota", id="long")
    generation = lambda: client.sure("GET", "/v1/tables/rota").headers.get("Turntable-Generation")

    def rotate():
        for n, _ in enumerate(client.rounds(3)):
            if seen := generation():
                client.sure("PATCH", "/v1/tables/rota", {"name": f"rota_{n}"}, headers={"Turntable-Generation": seen})
            client.create("rota", id="long")
    rotating, attempts, acknowledged = in_background(rotate), [], []
    for n, _ in enumerate(client.rounds(0.1)):
        name = client.numbered()
        while True:
            if not (seen := generation()):
                continue
            attempts.append(([{"id": n}], {**name, "Turntable-Generation": seen}))
            time.sleep(client.random.choice([0, 0, 0.3]))
            if (reply := client.sure("POST", "/v1/tables/rota/rows", attempts[-1][0], headers=attempts[-1][1])).status != 409:
                break
        if client.verdict("P49", "good-write-refused", reply.status == 200, f"{attempts[-1]}: {reply.status} {reply.text}"):
            acknowledged.append(n)
        rows, headers = client.random.choice(attempts)
        in_background(lambda rows=rows, headers=headers: client.cluster.append("rota", rows, headers=headers, node=client.any_node(), timeout=client.random.choice([0.01, 20])))
    rotating.join()
    client.await_calm()
    count = sum([client.count(table["name"]) for table in client.sure("GET", "/v1/tables").ok().json()["tables"] if table["name"].startswith("rota")], collections.Counter())
    client.verdict("P1", "late-repeat-landed-twice", max(count.values()) == 1, count.most_common(3))
    client.verdict("P1", "acknowledged-and-lost", count.keys() >= set(acknowledged), set(acknowledged) - count.keys())


def changed_rules(client):
    """A rule is set and lifted by turns, and its requests come again late. `keep` is less than a wrong clock is wrong, and more than a run lasts."""
    client.create("ruled", id="long", at="timestamptz")
    path, requests, young, ids = "/v1/tables/ruled", [], set(), itertools.count()
    strict = {"column": "at", "keep": f"{SKEW - 60}s"}

    def set_rule(rule):
        while True:
            requests.append(({"retention": rule}, {"Turntable-Generation": client.sure("GET", path).ok().headers["Turntable-Generation"]}))
            if (reply := client.sure("PATCH", path, requests[-1][0], headers=requests[-1][1])).status != 409:
                return reply.ok()

    def write(age):
        client.append("ruled", [{"id": (id := next(ids)), "at": None if age is None else stamp(now() - age)}])
        return id
    for _ in client.rounds(0.5):
        set_rule(strict)
        young |= {write(0), write(None)}
        time.sleep(client.random.uniform(0, 2))
        set_rule(client.random.choice([None, {"column": "at", "keep": "30d"}]))
        old = {write(7200) for _ in range(3)}
        for body, headers in client.random.sample(requests, 2):
            client.cluster.call("PATCH", path, body, node=client.any_node(), headers=headers, timeout=1)
        time.sleep(client.random.uniform(0, 3))
        there = client.count("ruled").keys()
        client.verdict("P43", "expired-under-a-lifted-rule", there >= old, old - there)
        client.verdict("P43", "expired-too-young", there >= young, young - there)
    client.await_calm()
    set_rule(strict)
    client.verdict("P44", "old-rows-stay", wait_until(lambda: client.count("ruled").keys() <= young, 35, 1), client.count("ruled").keys() - young)
    client.verdict("P43", "expired-too-young", client.count("ruled").keys() >= young, young - client.count("ruled").keys())


def plain_producers(client):
    """Without idempotence a record may land twice, but none may be lost, though it equals an earlier one."""
    client.create("plain", id="long")
    producers = [Librdkafka(client.cluster, "plain", acks=acks, enable_idempotence=False, message_timeout_ms=0, request_timeout_ms=5000, socket_timeout_ms=5000) for acks in (1, -1)]
    values = [[], []]
    for n, _ in enumerate(client.rounds(0.03)):
        for which, producer in enumerate(producers):
            values[which].append(n // 3 * 2 + which)
            producer.send({"id": values[which][-1]}, partition=n // 3 % 4)
    client.await_calm()
    client.verdict("P72", "plain-producer-stuck", wait_until(lambda: not any(producer.unanswered() for producer in producers), 30), [producer.unanswered() for producer in producers])
    sent = collections.Counter(values[which][n] for which, producer in enumerate(producers) for n in producer.acknowledged())
    client.verdict("P56", "acknowledged-and-lost", sent and not (lost := sent - client.count("plain")), sent and lost)


def kafkajs(client):
    client.create("js", id="long")
    acknowledged = with_kafkajs(client.cluster, "js", client.await_calm)
    count = client.count("js")
    client.verdict("P56", "kafkajs-acknowledged-and-lost", count.keys() >= set(acknowledged), sorted(set(acknowledged) - count.keys())[:9])
    client.verdict("P57", "kafkajs-record-doubled", max(count.values()) == 1, count.most_common(3))


def as_another(cluster, **fields):
    other = copy.copy(cluster)
    vars(other).update(fields)
    return other


def stolen_producer_ids(client):
    client.create("stolen", id="long")
    owner, thief = (as_another(client.cluster, token=client.token(right="append")[1]) for _ in range(2))
    tries = 0
    for _ in client.rounds(1):
        with contextlib.suppress(Exception):  # a fault has met the connection
            producer = Connection(owner, client.random.randrange(len(owner.nodes))).new_id()
            Connection(thief, client.random.randrange(len(owner.nodes))).send("stolen", batch([{"id": 1}], producer, 0, 0))
            tries += 1
    client.await_calm()
    assert tries
    client.verdict("P60", "stolen-producer-id-worked", not client.count("stolen"))


def expiring_tokens(client):
    """A node goes by its own clock, so one with a wrong clock is not asked. It must not take the lasting token from the others."""
    client.create("guarded", id="long")
    right = [node for node in client.cluster.nodes if node != client.run.wrong_clock]
    client.any_node = lambda: client.random.choice(right)
    ask = lambda token, node: client.cluster.call("GET", "/v1/tables/guarded", node=node, token=token, timeout=1).status
    lasting = client.token(right="read", expires_at=stamp(now() + SKEW - 60))[1]
    for _ in client.rounds(0.5):
        with contextlib.suppress(AssertionError):  # a fault has outlasted the token
            token = client.token(right="read", expires_at=stamp(ends := now() + 4))[1]
            status = ask(token, client.any_node())
            client.verdict("P96", "token-expired-early", status != 401 or now() > ends - 1, status)
            time.sleep(max(0, ends + 0.05 - now()))
            for node in right:
                client.verdict("P96", "expired-token-worked", ask(token, node) != 200, node)
                client.verdict("P96", "lasting-token-refused", ask(lasting, node) != 401, node)


def vended_keys(client):
    for table in "own", "other":
        client.create(table, id="long")
    own, other, token = client.folder("own"), client.folder("other"), client.token(right="read", tables=["own"])[1]
    for _ in client.rounds(2):
        client.append("own", [{"id": 1}]), client.append("other", [{"id": 1}])
        loaded = client.sure("GET", "/iceberg/v1/namespaces/default/tables/own", token=token, headers={"X-Iceberg-Access-Delegation": "vended-credentials"}).ok().json()
        if not (config := (loaded.get("storage-credentials") or [loaded])[0].get("config", {})).get("s3.access-key-id"):
            continue
        engine = as_another(client.cluster, info={"store": {"access_key": config["s3.access-key-id"], "secret_key": config["s3.secret-access-key"]}})
        ask = lambda method, key: s3(engine, method, f"/turntable/{key}", headers={"x-amz-security-token": config["s3.session-token"]})[0]
        client.verdict("P97", "keys-last-too-long", int(config["s3.session-token-expires-at-ms"]) / 1000 < now() + 1801, config["s3.session-token-expires-at-ms"])
        with contextlib.suppress(OSError, http.client.HTTPException, AssertionError):  # the store is away
            for prefix in own + "data/", own + "iceberg/", own + "manifests/", other + "data/", "packs/", "rollback-markers/":
                for key in keys(client.cluster, prefix)[-1:]:
                    readable = prefix in (own + "data/", own + "iceberg/")
                    client.verdict("P97", "keys-refused" if readable else "keys-read-too-much", (status := ask("GET", key)) >= 500 or (status == 403) != readable, f"{key}: {status}")
                    client.verdict("P97", "keys-changed-an-object", min(ask("PUT", key), ask("DELETE", key)) >= 400, key)


def lost_indexes(client):
    """Runs of the dedup index are lost, while old writes come again."""
    client.create("indexed", id="long")
    folder, sent, lost = client.folder("indexed"), [], 0
    send = lambda n: client.sure("POST", "/v1/tables/indexed/rows", [{"id": n}], headers=sent[n]).ok().json()
    for n, _ in enumerate(client.rounds(0.02)):
        sent.append(client.numbered())
        send(n)
        if client.chance(0.3):
            client.verdict("P82", "repeat-taken-for-new", (answer := send(client.random.randrange(n + 1)))["duplicate"], answer)
        if client.chance(0.02):
            with contextlib.suppress(OSError, http.client.HTTPException, AssertionError):
                lost += sum(s3(client.cluster, "DELETE", f"/turntable/{key}")[0] == 204 for key in keys(client.cluster, folder + "index/"))
    client.await_calm()
    client.note("lost", runs=lost, writes=len(sent))


def rebuilt_indexes(client):
    """A run is rebuilt once a node needs it, so the nodes lose what they have cached, and the old writes come again."""
    for writes in [event["writes"] for event in events_of(client.run) if event["op"] == "lost"]:
        client.cluster.kill(*client.cluster.nodes)
        client.cluster.start(*client.cluster.nodes)
        for n in range(0, writes, 3):
            answer = client.sure("POST", "/v1/tables/indexed/rows", [{"id": n}], headers={"Turntable-Producer": "lost_indexes", "Turntable-Sequence": str(n + 1)}).ok().json()
            client.verdict("P82", "repeat-taken-for-new", answer["duplicate"], answer)
        client.verdict("P82", "rows-lost-or-doubled", client.count("indexed") == collections.Counter(range(writes)))


def large_frames(client):
    import pyarrow, turntable
    client.create("frames", id="long", pad="binary")
    database = turntable.Client([client.cluster.url(node) for node in client.cluster.nodes], client.cluster.token, try_timeout=2, retry_for=3)
    total = 0
    for _ in itertools.islice(client.rounds(12), 5):
        frame, name = pyarrow.table({"id": range(total, total + 4000), "pad": [bytes(10_000)] * 4000}), {}
        while True:
            try:
                database.append("frames", frame, **name)
                break
            except turntable.OutcomeUnknown as error:
                name = error.name
            except turntable.Unavailable:
                time.sleep(0.5)
        total += 4000
    client.await_calm()
    ids = [row["id"] for row in client.rows("frames", "?columns=id")]
    client.verdict("P103", "frame-lost-doubled-or-reordered", ids == list(range(total)), f"{len(ids)} rows, {len(set(ids))} different, of {total}")


def loads_and_large_deletes(client):
    """A file is loaded by runs that are killed, with its types inferred. One delete then takes a scattered half of its rows."""
    file, size = pathlib.Path(tempfile.mkdtemp(), "loaded.csv"), 2_400_000
    odd = client.random.randbytes(size)
    file.write_text("id,odd,zip,big\n" + "".join(f"{n},{odd[n] & 1},0{n % 10},{'12345678901234567890.25' if n == size - 1 else ''}\n" for n in range(size)))
    for patience in itertools.count(2):
        with contextlib.suppress(subprocess.TimeoutExpired):
            if (done := client.cluster.cli("load", file, timeout=patience)).returncode == 0:
                break
            assert now() < client.run.until + 60, done.stderr
    rows = lambda: client.sure("GET", "/v1/tables/loaded").ok().json()["rows"]
    client.verdict("P104", "load-lost-or-doubled-rows", rows() == size, rows())
    last = client.rows("loaded", f"?where=id.eq.{size - 1}")
    client.verdict("P105", "load-changed-a-value", [(row["zip"], row["big"]) for row in last] == [("09", "12345678901234567890.25")], last)
    wanted, began = sum(byte & 1 for byte in odd), now()
    answer = client.sure("DELETE", "/v1/tables/loaded/rows?where=odd.eq.1", timeout=30, headers={"Idempotency-Key": "half"}).ok().json()
    client.verdict("P42", "large-delete-miscounts", answer["rows"] == wanted or now() > began + 28 * EPOCH, f"{answer}, not {wanted}")
    client.verdict("P42", "large-delete-left-rows", rows() == size - wanted and not client.rows("loaded", "?where=odd.eq.1"), rows())


def objects(cluster):
    for part in [name for name in cluster.parts if name not in cluster.nodes + cluster.names("catalog")]:
        after = ""
        while found := re.findall("<Key>(.*?)</Key>", s3(cluster, "GET", f"/turntable?list-type=2&start-after={urllib.parse.quote(after)}", part=part)[1].decode()):
            yield from ((part, key) for key in found)
            after = found[-1]


def erasure(client):
    """Random bytes, which no compression hides, leave by a delete, a rule, or the drop of a column or a table. One value stays, to show that the search finds values."""
    gone, kept, cluster = {}, os.urandom(33), client.cluster
    text = lambda value: base64.b64encode(value).decode()

    def secret(how):
        gone[value := os.urandom(33)] = how
        return text(value)
    for table in "erased", "expired":
        client.create(table, id="long", value="binary", at="timestamptz")
    client.sure("PATCH", "/v1/tables/expired", {"retention": {"column": "at", "keep": "2s"}}).ok()
    client.append("erased", [{"id": -1, "value": text(kept)}])
    for n, _ in enumerate(client.rounds(1.5)):
        client.append("expired", [{"value": secret("expiry"), "at": stamp(now() - 2 * SKEW * client.chance(0.5))}])
        client.append("erased", [{"id": n, "value": (value := secret("delete"))}, {"id": n}])
        client.sure("GET", f"/iceberg/v1/namespaces/default/tables/{client.random.choice(['erased', 'expired'])}")  # which copies the rows
        time.sleep(client.random.choice([0, 0, 3]))
        client.sure("DELETE", f"/v1/tables/erased/rows?where=value.eq.{urllib.parse.quote(value, safe='')}", headers={"Idempotency-Key": f"d{n}"}).ok()
        if n % 3 == 0:
            client.sure("POST", "/v1/tables/erased/columns", {"name": f"c{n}", "type": "binary"}).ok()
            client.append("erased", [{"id": n, f"c{n}": secret("dropped column")}])
            client.sure("DELETE", f"/v1/tables/erased/columns/c{n}")
        elif n % 3 == 1:
            client.create(f"doomed{n}", value="binary")
            client.append(f"doomed{n}", [{"value": secret("dropped table")}])
            client.sure("DELETE", f"/v1/tables/doomed{n}")
        else:
            version = client.append("erased", f'{{"id": "{secret("deleted reject")}"}}', "?bad_rows=divert")["version"]
            client.sure("DELETE", f"/v1/tables/erased/rejects?where=_turntable_version.eq.{version}").ok()
    client.await_calm()
    time.sleep(ERASE_WITHIN + 2)  # The deadline holds only while maintenance works, so it counts from the last fault.
    within = lambda body, values: [value for value in values if value in body or text(value).encode() in body or urllib.parse.quote(text(value), safe="").encode() in body]
    found, control = [], False
    for part, key in list(objects(cluster)):
        body = s3(cluster, "GET", f"/turntable/{urllib.parse.quote(key)}", part=part)[1]
        found += [(gone[value], part, key) for value in within(body, gone)]
        control |= kept in body
    assert control, "the search does not find a value that is there"
    client.verdict("P46", "value-outlived-its-erasure", not found, f"{len(found)} of {len(gone)}: {found[:8]}")
    for member in cluster.names("catalog"):
        client.verdict("P46", "value-in-the-catalog", not within((cluster.directory / member / "member/snap/db").read_bytes(), [kept, *gone]), member)
    for part in cluster.parts:
        client.verdict("P47", "value-or-condition-logged", not within(cluster.log(part).encode(), [kept, *gone]), part)
    client.verdict("P48", "expired-table-keeps-files", not (left := keys(cluster, client.folder("expired") + "data/")), left)


def garbage(client):
    """Once all is quiet, no pack and nothing that an engine has staged may be left, and every table must be sound."""
    left = lambda: [(part, key) for part, key in objects(client.cluster) if re.match(r"packs/\d|staging/", key)]
    client.verdict("P81", "garbage-stays", wait_until(lambda: not left(), 120 * EPOCH, 2), left()[:5])
    client.verdict("P89", "verify-fails", (done := client.cluster.cli("verify")).returncode == 0, [line for line in (done.stdout + done.stderr).splitlines() if ": ok; " not in line])


def handshake(address, newest):
    """Whether a stranger with no certificate is still heard after a handshake."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, newest
    with socket.create_connection(address, timeout=5) as link:
        try:
            secured = context.wrap_socket(link)
            secured.sendall(b"GET /version HTTP/1.0\r\n\r\n")
            return bool(secured.recv(1))
        except TimeoutError:
            return True
        except OSError:
            return False


def doors(client):
    cluster, value = client.cluster, os.urandom(12).hex()
    secrets = [cluster.token, cluster.info["secret"], cluster.info["store"]["secret_key"], *(event["secret"] for event in events_of(client.run) if event["op"] == "secret")]
    for name, part in cluster.parts.items():
        client.verdict("P99", "secret-logged-or-in-arguments", not any(secret in cluster.log(name) + " ".join(part["argv"]) for secret in secrets), name)
    for member in cluster.names("catalog"):
        database = (cluster.directory / member / "member/snap/db").read_bytes()
        client.verdict("P99", "token-in-the-catalog", not any(secret.encode() in database for secret in secrets), member)
    for file in "secret", "cluster.json":
        client.verdict("P99", "secret-file-is-open", not stat.S_IMODE((cluster.directory / file).stat().st_mode) & 0o077, file)
    client.create("private", value="string")
    client.append("private", [{"value": value}])
    client.rows("private", f"?where=value.eq.{value}")
    for node, path in itertools.product(cluster.nodes, ["/", "/healthz", "/readyz", "/metrics", "/openapi.json", "/v1/status", "/v1/tables/private/rows"]):
        reply = cluster.call("GET", path, node=node, headers={"Authorization": ""})
        client.verdict("P100", "open-door-shows-a-row", reply.status and not any(word in reply.text for word in [value, *secrets]), f"{node} {path} {reply.status}")
    public = {urllib.parse.urlsplit(cluster.url(node)).netloc for node in cluster.nodes} | {cluster.parts[node]["kafka"] for node in cluster.nodes}
    for line in subprocess.check_output(["ss", "-Hltnp"], text=True).splitlines():
        address, pid = line.split()[3], int(re.search(r"pid=(\d+)", line)[1])
        role = pathlib.Path(f"/proc/{pid}/cmdline").read_text().split("\0")[1]
        host, port = address.rsplit(":", 1)
        if role in ("node", "catalog") and address not in public:
            client.verdict("P98", "stranger-heard", not any(handshake((host, int(port)), version) for version in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3)), f"{role} {address}")
        elif role == "store":
            link = http.client.HTTPConnection(address, timeout=5)
            link.request("GET", "/turntable?list-type=2")
            client.verdict("P98", "unsigned-request-served", link.getresponse().status == 403, address)


ERRANDS = [slow_repeats, late_repeats, changed_rules, plain_producers, kafkajs, stolen_producer_ids, expiring_tokens, vended_keys, lost_indexes, large_frames,
           loads_and_large_deletes, erasure]
AFTERWARDS = [doors, rebuilt_indexes, garbage]
