"""The rows that every system gets: the benchmark's parcel scans, 20 to a write."""

import duckdb
import pyarrow as pa

PER_WRITE = 20
SCHEMA = pa.schema([
    ("parcel", pa.string()), ("scanned_at", pa.timestamp("us", "UTC")), ("depot", pa.int32()), ("event", pa.string()),
    ("postcode", pa.string()), ("weight_kg", pa.float64()), ("order_id", pa.int64()), ("fragile", pa.bool_()),
])
TYPES = ["string", "timestamptz", "int", "string", "string", "double", "long", "boolean"]  # as Iceberg spells them


def generate(path, writes):
    """Makes all rows beforehand, as Arrow and as JSON, so that no system's time includes making or encoding them."""
    db = duckdb.connect()
    db.execute("SET TimeZone = 'UTC'")
    made = db.execute(f"""
        WITH scans AS (SELECT
            'HG' || hex(hash(n)) AS parcel,
            to_timestamp(1800000000) + to_microseconds(n * 167 - (hash(n, 1) % 10000000)::BIGINT) AS scanned_at,
            (hash(n // {PER_WRITE}) % 30000)::INT AS depot,
            ['collected', 'arrived', 'sorted', 'loaded', 'delivered'][1 + (hash(n, 2) % 5)::INT] AS event,
            CASE WHEN hash(n, 3) % 32 > 0 THEN hex(hash(n, 4))[2:8] END AS postcode,
            (hash(n, 5) % 30000) / 1000 AS weight_kg,
            n AS order_id,
            hash(n, 6) % 16 = 0 AS fragile
            FROM range({writes * PER_WRITE}) numbers(n))
        SELECT *, json_object('parcel', parcel, 'scanned_at', strftime(scanned_at, '%Y-%m-%dT%H:%M:%S.%fZ'),
            'depot', depot, 'event', event, 'postcode', postcode, 'weight_kg', weight_kg, 'order_id', order_id,
            'fragile', fragile)::VARCHAR || chr(10) AS line
        FROM scans""").to_arrow_table()
    made = made.cast(SCHEMA.append(pa.field("line", pa.large_string()))).combine_chunks()
    with pa.ipc.new_file(path, made.schema) as out:
        out.write(made)


class Rows:
    """What generate made, mapped into memory."""

    def __init__(self, path):
        self.all = pa.ipc.open_file(pa.memory_map(str(path))).read_all()
        self.columns = self.all.select(SCHEMA.names)
        _, offsets, self.text = self.all["line"].chunk(0).buffers()
        self.offsets = memoryview(offsets).cast("q")

    def arrow(self, writes):
        return self.columns.slice(writes.start * PER_WRITE, len(writes) * PER_WRITE)

    def ndjson(self, writes):
        return self.text[self.offsets[writes.start * PER_WRITE]:self.offsets[writes.stop * PER_WRITE]].to_pybytes()

    def check(self, found, sent, acknowledged):
        """Returns what is wrong with the rows that were read back, given the numbers of the writes."""
        db = duckdb.connect()
        db.register("found", found.select(SCHEMA.names).cast(SCHEMA))
        db.register("made", self.columns)
        for name, writes in (("sent", sent), ("acknowledged", acknowledged)):
            db.register(f"{name}_writes", pa.table({"n": pa.array(writes, pa.int64())}))
            db.execute(f"CREATE VIEW {name} AS FROM made WHERE order_id // {PER_WRITE} IN (FROM {name}_writes)")
        counts = {
            "lost": db.execute("SELECT count(*) FROM (FROM acknowledged EXCEPT ALL FROM found)").fetchone()[0],
            "doubled or wrong": db.execute("SELECT count(*) FROM (FROM found EXCEPT ALL FROM sent)").fetchone()[0],
        }
        return ", ".join(f"{count} {what}" for what, count in counts.items() if count)
