"""Times five queries on a table before and after sort_by, and on the same rows sorted by hand into one file a day.

    ICEBERG_JARS=.venv-readers/jars .venv-readers/bin/python test/readers/measure_sorted.py DIR/cluster.json [DAYS]

It loads 800,000 scans for each day, of 300 depots, with 0.5% up to 48 hours late. Up to 100 writes a second go on meanwhile.
Engines reach the store through a relay that counts their requests and bytes, and cache nothing between queries.
"""

import contextlib
import http.server
import json
import socket
import statistics
import sys
import threading
import time
import urllib.parse
from typing import Any

import duckdb
import engines
import local
import pyarrow
from pyiceberg.catalog.sql import SqlCatalog

DAILY, BATCH, START, ROUNDS = 800_000, 40_000, 1_767_225_600, 3
TYPES = {"parcel": "string", "depot": "string", "scanned_at": "timestamptz", "status": "string", "grams": "int", "lat": "double"}
TYPES |= {"lon": "double", "signature": "string"}
SCANS = f"""SELECT 'P' || hash(i // 4) % 10000000000 AS parcel, 'depot-' || 100 + hash(i, 1) % 300 AS depot,
    to_timestamp({START} + i * 86400 / {DAILY} - if(hash(i, 2) % 200 = 0, hash(i, 3) % 172800, 0)) AS scanned_at,
    'status-' || hash(i, 4) % 6 AS status, (hash(i, 5) % 30000)::int AS grams, hash(i, 6) / 1e18 AS lat, hash(i, 7) / 1e18 AS lon,
    md5(i::text) AS signature FROM range(?, ?) t(i)"""
traffic: list[tuple[int, int]] = []  # requests and bytes


def relay(endpoint: str) -> str:
    listener, store = socket.create_server(("127.0.0.1", 0), backlog=512), urllib.parse.urlsplit(endpoint)

    def pump(source: socket.socket, sink: socket.socket, asks: bool) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 20):
                traffic.append((data.count(b" HTTP/1.1\r\n"), 0) if asks else (0, len(data)))
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def accept() -> None:
        while True:
            near, far = listener.accept()[0], socket.create_connection((store.hostname, store.port or 80))
            for ends in (near, far, True), (far, near, False):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    return f"http://127.0.0.1:{listener.getsockname()[1]}"


def front(cluster: Any, store: str, by_hand: Any) -> str:
    """Starts a catalog that adds by_hand to the node's tables, and names the relay in place of the store."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if "/tables/by_hand" in self.path:
                body = f'{{"metadata-location": "{by_hand.metadata_location}", "metadata": {by_hand.metadata.model_dump_json()}}}'.encode()
            else:
                body = cluster.node(0).call("GET", self.path, headers={"User-Agent": self.headers.get("User-Agent", "")})
                body = body.replace(store.encode(), cluster.store["endpoint"].encode())
            self.send_response_only(200)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{server.server_port}"


def load(cluster: Any, days: int) -> Any:
    """Fills the table scans, and returns the one that is sorted by hand."""
    node, db = cluster.node(0), duckdb.connect(config={"threads": 4})
    db.execute("SET TimeZone = 'UTC'")
    node.create("scans", [{"name": name, "type": kind} for name, kind in TYPES.items()])
    for first in range(0, days * DAILY, BATCH):
        rows, body = db.execute(SCANS, [first, first + BATCH]).to_arrow_table(), pyarrow.BufferOutputStream()
        with pyarrow.ipc.new_stream(body, rows.schema) as stream:
            stream.write(rows)
        headers = {"Content-Type": "application/vnd.apache.arrow.stream", "Idempotency-Key": str(first)}
        node.call("POST", "/v1/tables/scans/rows", body.getvalue().to_pybytes(), headers)
    store = {"s3.endpoint": cluster.store["endpoint"], "s3.region": local.REGION, **local.s3_keys(cluster.store)}
    catalog = SqlCatalog("hand", uri="sqlite://", warehouse=f"s3://{cluster.store['bucket']}/scratch", **store)
    catalog.create_namespace("default")
    by_hand = catalog.create_table("default.by_hand", rows.schema, properties={"write.parquet.row-group-limit": "122880"})
    with by_hand.transaction() as change:
        change.set_properties({"commit.manifest-merge.enabled": "true", "commit.manifest.min-count-to-merge": "1"})
    for day in range(-2, days):
        query = f"FROM ({SCANS}) WHERE floor((epoch(scanned_at) - {START}) / 86400) = {day} ORDER BY depot, scanned_at"
        by_hand.append(db.execute(query, [max(day, 0) * DAILY, min(day + 3, days) * DAILY]).to_arrow_table())
    return by_hand


def keep_writing(node: Any) -> None:
    while True:
        began = time.monotonic()
        node.append("scans", '{"parcel": "new", "depot": "depot-100", "scanned_at": "2030-01-01T00:00:00Z"}\n' * 5)
        time.sleep(max(0, began + 0.1 - time.monotonic()))


def queries(days: int) -> dict[str, str]:
    def hours(first: int, end: int) -> str:
        least, beyond = (time.strftime("%F %T", time.gmtime(START + 3600 * hour)) for hour in (first, end))
        return f"scanned_at >= TIMESTAMP '{least}' AND scanned_at < TIMESTAMP '{beyond}'"

    end, parcel = 24 * days, duckdb.execute(SCANS, [DAILY, DAILY + 1]).fetchall()[0][0]
    depot = "SELECT status, count(*), max(parcel), max(grams) FROM {} WHERE depot = 'depot-217' AND "
    return {
        "depot, last hour": depot + hours(end - 1, end) + " GROUP BY 1",
        "depot, an old hour": depot + hours(30, 31) + " GROUP BY 1",
        "a day's roll-up": "SELECT depot, count(*), max(grams) FROM {} WHERE " + hours(48, 72) + " GROUP BY 1",
        "depot, all days": depot + hours(0, end) + " GROUP BY 1",
        "one parcel": f"SELECT depot, status, grams FROM {{}} WHERE parcel = '{parcel}'",
    }


def run(kind: Any, cluster: Any, url: str, table: str, query: str) -> tuple[list[Any], tuple[float, float, float]]:
    """Returns a query's answer, and its seconds, megabytes and requests."""
    engine = kind(cluster, url)
    traffic.clear()
    began = time.monotonic()
    if kind is engines.DuckDB:
        answer = engine.db.execute("SET threads = 4; " + query.format(f"turntable.default.{table}")).fetchall()
    elif kind is engines.Spark:
        answer = engine.spark.sql(query.format(f"{engine.catalog}.default.{table}")).collect()
    else:
        answer = [row.values() for row in engine.select(query.format(f"{engine.database}.`default.{table}`")).to_pylist()]
    took, counted = time.monotonic() - began, list(traffic)
    return sorted(map(tuple, answer)), (took, sum(size for _, size in counted) / 1e6, sum(count for count, _ in counted))


def compare(cluster: Any, url: str, days: int) -> None:
    for kind in engines.DuckDB, engines.ClickHouse, engines.Spark:
        for name, query in queries(days).items():
            runs = [run(kind, cluster, url, table, query) for _ in range(ROUNDS) for table in ("scans", "by_hand")]
            assert all(answer and answer == runs[0][0] for answer, _ in runs)
            cells = []
            for side in runs[0::2], runs[1::2]:
                seconds, megabytes, requests = zip(*(costs for _, costs in side), strict=True)
                middle = statistics.median
                cells.append(f"{middle(seconds):.2f} s (worst {max(seconds):.2f}), {middle(megabytes):.1f} MB, {middle(requests)} requests")
            print("|", " | ".join([kind.__name__, name, *cells]), "|", flush=True)


def main() -> None:
    cluster, days = local.Cluster(sys.argv[1]), int((sys.argv[2:] or ["30"])[0])
    by_hand, store = load(cluster, days), cluster.store["endpoint"]
    cluster.store["endpoint"] = relay(store)
    url, node = front(cluster, store, by_hand), cluster.node(0)
    for i in range(10):
        threading.Thread(target=keep_writing, args=[cluster.node(i)], daemon=True).start()
    print("without sort_by, and by hand:", flush=True)
    compare(cluster, url, days)
    began = time.monotonic()
    node.call("PATCH", "/v1/tables/scans", '{"sort_by": ["day(scanned_at)", "depot"]}')
    while (unsorted := json.loads(node.call("GET", "/v1/tables/scans")).get("unsorted_rows", DAILY)) > DAILY // 4:
        time.sleep(1)
    print(f"with sort_by after {time.monotonic() - began:.0f} s, when {unsorted} rows were unsorted, and by hand:", flush=True)
    compare(cluster, url, days)


if __name__ == "__main__":
    main()
