"""Errands for the halves of promises that the other histories leave out. _errands_run.py says what an errand is."""
import contextlib, http.client, json, subprocess, time, urllib.parse

from harness import BINARY, wait_until
from _durability_parts import keys, s3
from _errands_run import EPOCH
from _mixed_clients import now, stamp


def alter(client, table, method, path="", body=None):
    """With its generation, a late attempt cannot undo what comes after it."""
    generation = client.sure("GET", f"/v1/tables/{table}").ok().headers["Turntable-Generation"]
    return client.sure(method, f"/v1/tables/{table}{path}", body, headers={"Turntable-Generation": generation})


def reused_delete_keys(client):
    client.create("reused", id="long")
    staying = []
    for n, _ in enumerate(client.rounds(0.3)):
        client.append("reused", [{"id": 2 * n}, {"id": 2 * n + 1}])
        staying.append(2 * n + 1)
        path, named, began = "/v1/tables/reused/rows?where=id.eq.", {"Idempotency-Key": f"d{n}"}, now()
        client.sure("DELETE", f"{path}{2 * n}", headers=named).ok()
        reply = client.cluster.call("DELETE", f"{path}{2 * n + 1}", node=client.any_node(), headers=named, timeout=3)
        if reply.status != 422 and (reply.status != 200 or now() > began + 28 * EPOCH):  # It was held up, perhaps until its key was forgotten.
            client.sure("DELETE", f"{path}{staying.pop()}").ok()
        else:
            client.verdict("P40", "other-conditions-taken", reply.status == 422, reply.text)
    client.await_calm()
    client.verdict("P40", "refused-delete-removed-rows", sorted(client.count("reused").elements()) == staying)


def rules_follow_columns(client):
    tables = []
    for n, _ in enumerate(client.rounds(8)):
        for table, method, body in (f"renamed{n}", "PATCH", {"name": "since"}), (f"unruled{n}", "DELETE", None):
            client.create(table, id="long", at="timestamptz")
            alter(client, table, "PATCH", body={"retention": {"column": "at", "keep": "5s"}})
            alter(client, table, method, "/columns/at", body)
            client.sure("POST", f"/v1/tables/{table}/columns", {"name": "at", "type": "timestamptz"}).ok()
        old, young = stamp(now() - 3600), stamp(now() + 3600)
        client.append(f"renamed{n}", [{"id": 1, "since": old, "at": young}, {"id": 2, "since": young, "at": old}])
        client.append(f"unruled{n}", [{"id": 1, "at": old}])
        tables.append(n)
    client.await_calm()
    for n in tables:
        client.verdict("P44", "rule-lost-its-renamed-column", wait_until(lambda: client.count(f"renamed{n}") == {2: 1}, 20, 1), client.count(f"renamed{n}"))
        client.verdict("P44", "rule-outlived-its-column", client.count(f"unruled{n}") == {1: 1}, n)


def deleted_rejects(client):
    client.create("dirty", id="long")
    kept, rows = [], []
    for n, _ in enumerate(client.rounds(0.3)):
        version = client.append("dirty", [{"id": n}, {"id": "bad"}], "?bad_rows=divert")["version"]
        rows.append(n)
        if client.chance(0.5):
            client.sure("DELETE", f"/v1/tables/dirty/rejects?where=version.eq.{version}").ok()
        else:
            kept.append(version)
            if client.chance(0.5):
                client.sure("DELETE", f"/v1/tables/dirty/rows?where=id.eq.{rows.pop()}&keep_copies=true").ok()
        rejects = [reject["version"] for reject in client.sure("GET", "/v1/tables/dirty/rejects", timeout=30).ok().lines()]
        client.verdict("P55", "wrong-rejects", rejects == kept, sorted(set(rejects) ^ set(kept)))
        client.verdict("P55", "wrong-rows-beside-rejects", [row["id"] for row in client.rows("dirty")] == rows, n)


def dropped_fields(client):
    client.create("rescued", id="long", extra="json")
    alter(client, "rescued", "PATCH", body={"rescue": "extra"})
    for n, _ in enumerate(client.rounds(1)):
        client.sure("POST", "/v1/tables/rescued/columns", {"name": f"c{n}", "type": "long"}).ok()
        while f"c{n}" in [column["name"] for column in client.sure("GET", "/v1/tables/rescued").ok().json()["columns"]]:
            alter(client, "rescued", "DELETE", f"/columns/c{n}?keep_copies=true")
        client.append("rescued", [{"id": n, f"c{n}": 1, "other": 2}])
        rows = client.rows("rescued", f"?where=id.eq.{n}")
        client.verdict("P25", "dropped-field-discarded", [row["extra"] for row in rows] == [{f"c{n}": 1, "other": 2}], rows)


def late_undrops(client):
    """A short --erase-within leaves a dropped table 60 epochs, of which the first has begun. It comes back shortly before they are over."""
    for n, _ in enumerate(client.rounds(1)):
        client.create(f"gone{n}", id="long")
        client.append(f"gone{n}", [{"id": n}])
        began = now()
        alter(client, f"gone{n}", "DELETE")
        time.sleep(max(0, began + 59 * EPOCH - 2 - now()))
        reply = client.sure("POST", f"/v1/tables/gone{n}/undrop", {"name": f"gone{n}"})
        if (back := client.sure("GET", f"/v1/tables/gone{n}").status == 200) or now() < began + 59 * EPOCH:
            client.verdict("P52", "dropped-table-went-early", back and client.count(f"gone{n}") == {n: 1}, reply.text)


def altered_followers(client):
    """A follower must get no row that was written after an alteration, and must not end as if it were whole."""
    client.create("followed", id="long", c0="long")
    for n, _ in enumerate(client.rounds(0.5)):
        after = client.append("followed", [{"id": -1}])["version"]
        link = http.client.HTTPConnection(urllib.parse.urlsplit(client.cluster.url(client.any_node())).netloc, timeout=3)
        try:
            link.request("GET", f"/v1/tables/followed/rows?follow=true&after={after}", headers={"Authorization": f"Bearer {client.cluster.token}"})
            stream = link.getresponse()
        except (OSError, http.client.HTTPException):
            stream = None
        assert not stream or stream.status not in (400, 404), stream.read()
        while f"c{n}" in [column["name"] for column in client.sure("GET", "/v1/tables/followed").ok().json()["columns"]]:
            alter(client, "followed", "PATCH", f"/columns/c{n}", {"name": f"c{n + 1}"})
        client.append("followed", [{"id": n}])
        if stream and stream.status == 200:
            text, clean, until = b"", False, now() + 3
            with contextlib.suppress(OSError, http.client.HTTPException):
                while now() < until and not (clean := not (piece := stream.read1())):
                    text += piece
            client.verdict("P32", "follower-outlived-an-alteration", not clean and b'"id"' not in text, text)
        link.close()


def lost_lookup_indexes(client):
    """Every lookup must be right while the indexes over many files are lost."""
    client.create("sought", id="long", pad="string")
    folder, lost = client.folder("sought"), 0
    for n, _ in enumerate(client.rounds(0.1)):
        client.append("sought", [{"id": n + 100_000 * i, "pad": client.random.randbytes(30).hex()} for i in range(200)])
        id = client.random.randrange(n + 1) + 100_000 * client.random.randrange(200)
        client.verdict("P82", "lookup-is-wrong", (found := [row["id"] for row in client.rows("sought", f"?where=id.eq.{id}")]) == [id], f"{id}: {found}")
        if client.chance(0.05):
            with contextlib.suppress(OSError, http.client.HTTPException, AssertionError):  # the store is away
                lost += sum(s3(client.cluster, "DELETE", f"/turntable/{key}")[0] == 204 for key in keys(client.cluster, folder + "lookup/"))
    assert lost, "no lookup index was made"


def conditions_of_the_command(client):
    names = ["O'Neil & Co", "a,b", "null", "x", "x AND y", None]
    client.create("named", id="long", name="string")
    client.append("named", [{"id": id, "name": name} for id, name in enumerate(names)])
    as_sql = {"name = 'O''Neil & Co'": [0], "name IN ('a,b', x)": [1, 3], "name = 'null'": [2], "name IS NULL": [5], "name <> x": [0, 1, 2, 4], "id>=4": [4, 5],
              "name = null": [], "name = x AND id = 3": [3], "id => 4": None, "id = 1 OR id = 2": [1, 2], "id NOT IN (1, 2)": [0, 3, 4, 5], "name = name": [0, 1, 2, 3, 4]}
    for number, (condition, wanted) in enumerate(as_sql.items()):
        done = client.cluster.cli("read", "named", "--where", condition)
        found = None if done.returncode else [json.loads(line)["id"] for line in done.stdout.splitlines()]
        client.verdict("P105", "condition-misread", found == wanted or found is None and number >= 6, f"{condition}: {found} {done.stderr}")


def plain_http_and_the_page(client):
    node = client.cluster.parts[client.cluster.nodes[0]]
    for flags in ["--listen", "0.0.0.0:7399"], ["--listen", ":7399"], ["--listen", "[::]:7399"], ["--listen", "127.0.0.1:7399", "--kafka-listen", "0.0.0.0:7398"]:
        try:
            said = subprocess.run([BINARY, "node", "--catalog", ",".join(client.cluster.info["catalog"]["endpoints"]), "--store", client.cluster.parts["store"]["url"], *flags],
                                  env=dict(pair.split("=", 1) for pair in node["env"]), capture_output=True, text=True, timeout=5).stderr
        except subprocess.TimeoutExpired:
            said = "it serves"
        client.verdict("P98", "plain-text-beyond-loopback", "--allow-plaintext" in said, f"{flags}: {said[-300:]}")
    policy = client.sure("GET", "/").ok().headers.get("Content-Security-Policy", "")
    client.verdict("P100", "page-may-reach-another-host", {"default-src 'self'", "form-action 'none'"} <= set(policy.split("; ")) and policy.count("-src") == 1, policy)


ERRANDS = [reused_delete_keys, rules_follow_columns, deleted_rejects, dropped_fields, late_undrops, altered_followers, lost_lookup_indexes]
AFTERWARDS = [conditions_of_the_command, plain_http_and_the_page]
