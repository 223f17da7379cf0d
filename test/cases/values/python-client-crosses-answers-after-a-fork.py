"""Promises 1 and 3: a Receipt says that this write is durable, and a read gets its own rows.
A program makes a Client, uses it, and hands work to a multiprocessing pool, which forks. The children inherit its open connection,
and read each other's answers. No fault is needed."""
# needs: python
import collections, multiprocessing
from harness import Cluster, expect, main
import turntable


def write(n):
    try:  # One batch in four has a bad value, and must be refused.
        db.append("scans", [{"id": n, "grams": "heavy" if n % 4 == 3 else 5}])
        return "Receipt"
    except Exception as error:
        return type(error).__name__


def read(n):
    try:
        return db.read("depots", where=[f"id.eq.{n}"])["id"].to_pylist()
    except Exception:
        return None


def in_pool(work, numbers):
    db.describe("scans")
    with multiprocessing.get_context("fork").Pool(8) as pool:
        answers = dict(zip(numbers, pool.map(work, numbers, chunksize=1)))
    db.close()
    return answers


def case():
    global db
    cluster = Cluster("--nodes 1")
    db = turntable.Client(cluster.url(), cluster.token, try_timeout=1)
    db.create_table("scans", {"id": "long", "grams": "int"})
    db.create_table("depots", {"id": "long"})
    db.append("scans", [{"id": -1}])
    db.append("depots", [{"id": n} for n in range(16)])
    told, wrong = {}, []
    for first in range(0, 160, 16):
        told |= in_pool(write, range(first, first + 16))
        wrong += [(n, got) for n, got in in_pool(read, range(16)).items() if got not in (None, [n])]
    landed = collections.Counter(row["id"] for row in cluster.rows("scans"))
    lost = [n for n, answer in told.items() if answer == "Receipt" and not landed[n]]
    disowned = [n for n, answer in told.items() if answer == "Refused" and landed[n]]
    twice = [n for n in told if landed[n] > 1]
    expect(not (lost or disowned or twice or wrong),
           f"of 160 writes, {len(lost)} got a Receipt and are not in the table ({sum(n % 4 != 3 for n in lost)} of them valid), {len(disowned)} were "
           f"Refused and landed, and {len(twice)} landed twice; {len(wrong)} of 160 reads got another's rows, as (asked, got) {wrong[:3]}")


main(case)
