"""Errands of Iceberg engines. _errands_run.py says what an errand is."""
import collections, re, time

import _engines_common as engines
from harness import wait_until
from _errands_run import EPOCH
from _mixed_clients import now
from _mixed_foreign import prepare_engine

ACCOUNTS, TABLE = 6, "tt.default.accounts"
CONFLICT = re.compile("CommitFailedException|Conflict_409|409 \\(Conflict|Conflict \\(409")


def open_accounts(client):
    client.create("accounts", id="long", trail="string")
    assert wait_until(lambda: engines.choose_snapshot_isolation(client.cluster, "accounts", client.any_node()).status == 200, 60)
    client.sure("POST", "/v1/tables/accounts/rows", [{"id": id, "trail": ","} for id in range(ACCOUNTS)], headers={"Turntable-Producer": "opener", "Turntable-Sequence": "1"}).ok()


def depot(client):
    open_accounts(client)
    client.create("ticks", id="long")
    for n, _ in enumerate(client.rounds(0.15)):
        client.append("accounts", [{"id": -1, "trail": ",depot,"}])
        client.append("ticks", [{"id": n}])


def statements(client, sql, more=lambda: None):
    """Each statement leaves its own tag in a row's trail, so a lost or doubled update shows. Every account must always have one row."""
    outcomes, inserted, removed = {}, [], {}

    def judge(rows, who):
        accounts = sorted(id for id, _ in rows if 0 <= id < ACCOUNTS)
        client.verdict("P64", "account-lost-or-doubled", accounts == list(range(ACCOUNTS)), f"{who} shows {accounts}")
        tags = collections.Counter(tag for _, trail in rows for tag in trail.split(","))
        allowed = lambda tag, error: {0} if removed.get(tag, "") is None else {0, 1} if tag in removed else {1} if not error else {0} if CONFLICT.search(error) else {0, 1}
        wrong = {tag: (tags[tag], error, removed.get(tag)) for tag, error in outcomes.items() if tags[tag] not in allowed(tag, error)}
        client.verdict("P62" if who == "HTTP" else "P61", "statement-lost-doubled-or-wrongly-refused", not wrong, f"{who} shows {wrong}")
    for n, _ in enumerate(client.rounds(0.2)):
        tag, account, kind = f"{client.name}{n}", client.random.randrange(ACCOUNTS), client.random.choice(["update", "update", "merge", "insert", "insert", "delete", "select", "more"])
        if kind == "select":
            rows = []
            if not engines.attempt(lambda: rows.extend(sql(f"SELECT id, trail FROM {TABLE} WHERE id >= 0"))):
                judge(rows, client.name)
        elif kind == "more":
            more()
        elif kind == "delete":
            if inserted:
                victim, began = inserted.pop(), now()
                removed[victim] = error = engines.attempt(lambda: sql(f"DELETE FROM {TABLE} WHERE trail = '{victim}'"))
                client.note("statement", kind=kind, tag=victim, error=error, begin=began, end=now())
                client.verdict("P63", "delete-conflict", not CONFLICT.search(error or "") or now() > began + 21 * EPOCH, error)
        else:
            began = now()
            outcomes[tag] = error = engines.attempt(lambda: sql({
                "update": f"UPDATE {TABLE} SET trail = trail || '{tag},' WHERE id = {account}",
                "merge": f"MERGE INTO {TABLE} a USING (SELECT {account} AS id) b ON a.id = b.id WHEN MATCHED THEN UPDATE SET trail = a.trail || '{tag},'",
                "insert": f"INSERT INTO {TABLE} VALUES (100, '{tag}')"}[kind]))
            client.note("statement", kind=kind, tag=tag, error=error, begin=began, end=now())
            if kind == "insert":
                client.verdict("P7", "insert-conflict", not CONFLICT.search(error or ""), error)
                inserted += [tag] * (not error)
    client.await_calm()
    judge([(row["id"], row["trail"]) for row in client.rows("accounts")], "HTTP")
    assert None in outcomes.values(), f"no statement succeeded: {list(outcomes.values())[-1:]}"


def duckdb(client):
    open_accounts(client)
    sessions, made = {}, {}

    def sql(text):
        if (node := client.any_node()) not in sessions:
            sessions[node] = engines.duckdb(client.cluster, url=client.cluster.url(node))
            sessions[node].execute("SET http_timeout = 5")
        return sessions[node].execute(text).fetchall()

    def create():
        name = f"made_{len(made)}"
        made[name] = engines.attempt(lambda: sql(f"CREATE TABLE tt.default.{name} AS SELECT range AS id FROM range(500)"))
    statements(client, sql, create)
    for name, error in made.items():
        reply = client.sure("GET", f"/v1/tables/{name}")
        client.verdict("P70", "table-named-without-its-rows", reply.json()["rows"] == 500 if reply.status == 200 else error, f"{name}: {error}; {reply.text}")


def spark(client):
    open_accounts(client)
    session, last = engines.spark(client.cluster, url=client.cluster.url(client.any_node())), []

    def increment():
        """Reads what came between two snapshots. The ticks count up, so it must be just those between their numbers of rows."""
        snapshot = session.sql("SELECT snapshot_id FROM tt.default.ticks.refs").collect()[0][0]
        size = session.sql(f"SELECT count(*) FROM tt.default.ticks VERSION AS OF {snapshot}").collect()[0][0]
        before, last[:] = list(last), [snapshot, size]
        if before and before[0] != snapshot:
            ids = sorted(row[0] for row in session.read.format("iceberg").options(**{"start-snapshot-id": before[0], "end-snapshot-id": snapshot}).load("tt.default.ticks").collect())
            client.verdict("P66", "increment-is-wrong", ids == list(range(before[1], size)), f"{ids} between {before} and {last}")
    statements(client, lambda text: session.sql(text).collect(), lambda: [engines.attempt(increment) for _ in range(2)])


def long_queries(client):
    """A query may fail under a fault, but within 21 epochs of its load never for a missing file."""
    prepare_engine()
    for _ in client.rounds(0.5):
        began, tables, ids = now(), [], []
        if engines.attempt(lambda: tables.append(engines.pyiceberg(client.cluster, "iceberg", client.cluster.url(client.any_node())).load_table("default.ticks"))):
            continue
        time.sleep(max(0, began + 18 * EPOCH - now()))
        error = engines.attempt(lambda: ids.extend(tables[0].scan().to_arrow()["id"].to_pylist()))
        client.verdict("P65", "file-gone-too-soon", not (error or "").startswith("FileNotFound") or now() > began + 21 * EPOCH or client.run.restores, error)
        client.verdict("P61", "long-query-is-wrong", sorted(ids) == list(range(len(ids))), ids)


def bad_commits(client):
    prepare_engine()
    client.create("checked", x="double")
    for _ in client.rounds(2):
        base, values = client.random.choice([("iceberg/rw", [1.0, float("nan")]), ("iceberg", [1.0])])
        error = engines.attempt(lambda: engines.pyiceberg(client.cluster, base, client.cluster.url(client.any_node())).load_table("default.checked").append(engines.arrow([{"x": x} for x in values])))
        client.note("statement", kind=base, error=error)
        client.verdict("P69", "bad-commit-acknowledged", error, base)
    client.await_calm()
    client.verdict("P69", "bad-commit-landed", not client.rows("checked"))


ERRANDS = [depot, duckdb, spark, long_queries, bad_commits]
