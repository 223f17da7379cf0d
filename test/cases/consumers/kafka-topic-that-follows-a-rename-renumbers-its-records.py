# needs: kafka
"""A table is renamed, and its topic is led to the new name. It is the same table, but all its records get other offsets.

docs/reference/kafka.md: "alterations ... change no offset", and offsets jump only if "a topic moves to another table".
docs/guarantees.md: "A consumer gets each record at the offset that its producer was told".
So every group gets the whole table again. If a row has ever expired, it gets OFFSET_OUT_OF_RANGE instead, and by default skips what it had not read yet."""
import datetime

from _kafka_clients import consumer, ids, producer, send, take
from harness import Cluster, expect, main, wait_until


def ago(days):
    return (datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=days)).isoformat()


def carry_on(cluster, name, renames, expired):
    """A group with default settings commits the records 0 to 99, and stops. 100 to 149 arrive. Returns what it gets when it starts again."""
    topic, writer = f"depot-{name}", producer(cluster)
    cluster.create(name, id="long", at="timestamptz")
    cluster.call("PUT", f"/v1/topics/{topic}", {"table": name}).ok()
    send(writer, topic, [{"id": -1, "at": ago(10)}] * expired + [{"id": n, "at": ago(0)} for n in range(100)])
    cluster.call("PATCH", f"/v1/tables/{name}", {"retention": {"column": "at", "keep": "7d"}}).ok()
    assert wait_until(lambda: len(cluster.rows(name)) == 100, 90)
    reader = consumer(cluster, name, auto_offset_reset="earliest")
    reader.subscribe([topic])
    assert ids(take(reader, 100, 30)[0]) == list(range(100))
    reader.commit(asynchronous=False)
    reader.close()
    send(writer, topic, [{"id": n, "at": ago(0)} for n in range(100, 150)])

    if renames:
        cluster.call("PATCH", f"/v1/tables/{name}", {"name": f"north.{name}"}).ok()
        cluster.call("PUT", f"/v1/topics/{topic}", {"table": f"north.{name}"}).ok()
    reader = consumer(cluster, name)
    reader.subscribe([topic])
    records, _ = take(reader, 150, 10)
    print(name, "got", len(records), "records, the first at", [(m.offset(), m.value()) for m in records[:1]])
    return ids(records)


def case():
    cluster, unread = Cluster("--nodes 1", epoch_length="250ms"), list(range(100, 150))
    assert carry_on(cluster, "control", False, 1) == unread
    plain, retained = carry_on(cluster, "scans", True, 0), carry_on(cluster, "events", True, 1)
    expect(plain == retained == unread, f"with 50 records unread, a group got {len(plain)} after the rename, and {len(retained)} if one old row had expired")


main(case)
