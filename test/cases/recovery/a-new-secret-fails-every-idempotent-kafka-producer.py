# needs: kafka
"""docs/security.md: "To change the secret, stop everything and start it with the new one. Data and tokens stay valid."
docs/kafka.md: "An idempotent producer's records land once", and docs/reference/kafka.md: "a producer can come back after any time".

librdkafka has the documented settings and a token from `token create`. It goes on sending while the secret is changed.
Every record that it has queued, and every later one, then fails with INVALID_PRODUCER_ID_MAPPING. So does the repeat of a batch that has landed."""
import collections
import os

from _durability_parts import stop
from _ingest_kafka import Connection, Librdkafka, batch
from harness import Cluster, expect, main, wait_until


def play(new_secret):
    c = Cluster("--nodes 2")
    c.create("scans", id="long"), c.create("repeats", id="long")
    c.token = c.new_token("depot", "write")
    producer = Librdkafka(c, "scans", enable_idempotence=True, message_timeout_ms=0)
    send = lambda: [producer.send(partition=n % 4) for n in range(20)]
    send()
    assert wait_until(lambda: len(producer.acknowledged()) == 20, 30)
    link = Connection(c)
    landed = batch([{"id": 1}], link.new_id(), 0, 0)
    assert link.deliver("repeats", landed) == 0

    stop(c), stop(c, *c.names("store"), *c.names("catalog"))
    send()
    for part in c.parts.values() if new_secret else []:
        part["env"] = [entry for entry in part["env"] if not entry.startswith("TURNTABLE_SECRET=")] + [f"TURNTABLE_SECRET={new_secret}"]
    c.start(*c.parts)
    assert c.await_ready()
    wait_until(lambda: not producer.unanswered(), 30)
    send()
    wait_until(lambda: not producer.unanswered(), 30)
    errors = collections.Counter(error[:50] for error in producer.answers.values() if error)
    result = sorted(row["id"] for row in c.rows("scans")), dict(errors), Connection(c).deliver("repeats", landed), len(c.rows("repeats"))
    c.down()
    return result


def case():
    right = list(range(60)), {}, 0, 1
    assert (control := play(None)) == right, control
    ids, errors, code, copies = got = play(os.urandom(32).hex())
    expect(got == right, f"after the change of the secret, the table has {len(ids)} of 60 records, and the producer got {errors}. "
                         f"The repeat of a batch that had landed got the code {code}, and its table has it {copies} times")


main(case)
