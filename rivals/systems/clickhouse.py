"""A stand-in for one ClickHouse server with asynchronous inserts that wait.

chdb is ClickHouse's own engine, but has neither its server nor its queue of inserts. The batching server plays the queue.
"""

import http.server
import os
import sys
import threading

import pyarrow as pa
import requests

from system import Batched, listening, serve

FLUSH_GAP = 0.05  # the default of async_insert_busy_timeout_min_ms
CREATE = """CREATE TABLE scans (parcel String, scanned_at DateTime64(6, 'UTC'), depot Int32, event LowCardinality(String),
    postcode Nullable(String), weight_kg Float64, order_id Int64, fragile Bool)
    ENGINE MergeTree ORDER BY scanned_at SETTINGS fsync_after_insert = 1, fsync_part_directory = 1"""


class ClickHouse(Batched):
    def start(self):
        self.addresses, self.query_port = [next(self.ports)], next(self.ports)
        self.start_server()

    def start_server(self):
        self.start_batcher("batcher", self.addresses[0], sys.executable, "-m", __name__, self.directory / "batcher", self.query_port)
        listening(self.addresses[0])

    def lose_machine(self):
        self.destroy("batcher")
        self.start_server()

    def select(self, db, columns, where="true"):
        """No outside engine reads MergeTree's files, so ClickHouse is asked, and DuckDB gets its answer."""
        if columns == "count(*)":
            return f"SELECT {self.ask('SELECT count() FROM scans').read_all()[0][0]}"
        db.register("answer", self.ask(f"SELECT * FROM scans WHERE {where}"))
        return f"SELECT {columns} FROM answer"

    def ask(self, query):
        return pa.ipc.open_stream(requests.post(f"http://127.0.0.1:{self.query_port}", query).content)


def main(directory, query_port):
    import chdb

    writer, reader = chdb.connect(directory), chdb.connect(directory)
    writer.query(CREATE)

    class Queries(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            answer = reader.query(self.rfile.read(int(self.headers["Content-Length"])).decode(), "ArrowStream").bytes()
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(answer)

    def insert(rows):
        # From a file the rows are parsed in parallel, which halves the time of a large insert.
        with open(os.memfd_create("rows"), "wb", buffering=0) as file:
            file.write(rows)
            writer.query(f"""INSERT INTO scans FROM INFILE '/proc/self/fd/{file.fileno()}'
                SETTINGS date_time_input_format = 'best_effort', min_chunk_bytes_for_parallel_parsing = 500000 FORMAT JSONEachRow""")

    threading.Thread(target=http.server.HTTPServer(("127.0.0.1", int(query_port)), Queries).serve_forever, daemon=True).start()
    serve(insert, FLUSH_GAP)


if __name__ == "__main__":
    main(*sys.argv[1:])
