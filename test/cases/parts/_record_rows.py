"""The rows of the combined history. Every value follows from the row's id, so a record needs only ids.

An id is TAG TICK CLIENT COUNT. An engine's UPDATE changes only the tag. A removal has no id, and is known by a negative token made of its key and time.
A column is known by its name up to the first underscore, however it has been renamed."""
import datetime
import decimal

PLAIN, ROLLING, DATED, LATEST = TABLES = "plain", "rolling", "dated", "latest"
KEYED, EXPIRING = (DATED, LATEST), (ROLLING, DATED)
TAG, TICK, CLIENT, KEYS, KEEP, ORIGIN = 10**13, 10**8, 10**6, 6000, 25, 0
REMOVED = "_turntable_deleted"
COLUMNS = [{"name": "rid", "type": "long", "required": True}, {"name": "k", "type": "int", "required": True}, {"name": "z", "type": "decimal(9,2)", "required": True},
           {"name": "ts", "type": "int", "required": True}, {"name": "g", "type": "int"}, {"name": "x", "type": "float"}, {"name": "s", "type": "string"},
           {"name": "at", "type": "timestamptz"}, {"name": "st", "type": "struct<a:int,b:string>"}]
LATE, AGES, CENTS = (0, 0, 0, 1, 3, 20, 100, 0), (0,) * 13 + (KEEP // 2, 3 * KEEP, None), (150, -275)
EPOCH = datetime.datetime(1970, 1, 1, tzinfo=datetime.UTC)


def mixed(n):
    n = (n ^ n >> 30) * 0xbf58476d1ce4e5b9 & (1 << 64) - 1
    n = (n ^ n >> 27) * 0x94d049bb133111eb & (1 << 64) - 1
    return n ^ n >> 31


def fields(table, rid, origin):
    """k, z in cents, ts, g, x, s, and at in microseconds."""
    base = rid % TAG
    h, tick = mixed(base + 1), base // TICK
    g, age = (h >> 28) % 44, AGES[(h >> 50) % 16]
    age = 0 if age is None and table == ROLLING else age
    return ((h % 20 if (h >> 40) % 3 == 0 else h % KEYS) - 10, CENTS[h >> 20 & 1], tick // 10 - LATE[(h >> 24) % 8], g if g < 40 else None,
            ((h >> 34) % 2001 - 1000) / 4, f"é{(h >> 44) % 3000}", None if age is None else (origin * 10 + tick - age * 10) * 100_000)


def removes(table, rid):
    return table in KEYED and mixed(rid % TAG + 1) >> 54 & 7 == 0


def removal(k, cents, ts):
    return -1 - (((k + 100) * 2 + CENTS.index(cents)) * 100_000 + (0 if ts is None else ts + 1000))


def of_removal(token):
    key, ts = divmod(-1 - token, 100_000)
    return key // 2 - 100, CENTS[key % 2], ts - 1000 if ts else None


def token_of(table, rid, origin, tombstone=False):
    if not removes(table, rid):
        return rid
    k, z, ts, *_ = fields(table, rid, origin)
    return removal(k, z, ts if table == DATED and not tombstone else None)


def text_of(micros):
    return (EPOCH + datetime.timedelta(microseconds=micros)).strftime("%Y-%m-%dT%H:%M:%S.%fZ")


def row_of(table, rid, origin, whole=False):
    k, z, ts, g, x, s, at = fields(table, rid, origin)
    if removes(table, rid) and not whole:
        return {"k": k, "z": f"{z / 100:.2f}", REMOVED: True} | ({"ts": ts} if table == DATED else {})
    return {"rid": rid, "k": k, "z": f"{z / 100:.2f}", "ts": ts, "g": g, "x": x, "s": s, "at": at and text_of(at), "st": None if g is None else {"a": g, "b": s}}


def micros(value):
    value = datetime.datetime.fromisoformat(value) if isinstance(value, str) else value
    return (value.replace(tzinfo=value.tzinfo or datetime.UTC) - EPOCH) // datetime.timedelta(microseconds=1)


def examine(table, row, origin):
    """Returns a row's token, and what is wrong with its values."""
    row = {name if name[0] == "_" else name.partition("_")[0]: value for name, value in row.items()}
    if row.get(REMOVED):
        return removal(row["k"], int(decimal.Decimal(row["z"]) * 100), row.get("ts")), any(row.get(name) is not None for name in ("rid", "g", "s")) and row
    if len(row) < 8:
        return row["rid"], None
    k, z, ts, g, x, s, at = fields(table, row["rid"], origin)
    got = row["k"], int(decimal.Decimal(str(row["z"])) * 100), row["ts"], row["g"], row["x"], row["s"], row["at"] and micros(row["at"])
    inner = row.get("st") and (row["st"]["a"], row["st"]["b"], *[value for name, value in row["st"].items() if name not in "ab" and value is not None])
    added = all(value in (None, (row["rid"] % TAG + int(name[1:])) % 1000) for name, value in row.items() if name[0] == "d")
    return row["rid"], (got != (k, z, ts, g, x, s, at) or "st" in row and inner != (None if g is None else (g, s)) or not added) and str(row)
