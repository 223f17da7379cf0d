# needs: kafka
# takes: 40
"""docs/second-region.md, step 9: "Kafka's consumers go on by themselves". A job that reads one topic and writes another, as Streams does, commits its position
only once its output is acknowledged. But a mirror lets a table whose files take long stay as it was, while the small table of groups goes on.
After a promotion the input is there and the position is past it, but the output is not. The job goes on, and never makes that output, with no error.
The page does not say to move groups back, and the job has nothing that it could send again.

The link between the regions carries 100 kB a second for each request. With CONTROL=1 it is quick."""
import os
import time
import types

from _durability_parts import Proxy, add_part
from _outside_kafka import CONTROL, Server, Turntable
from _regions import (
    add_mirror,
    await_copy_of,
    fail_over,
    head,
    lose_the_region,
    seconds,
)
from confluent_kafka import TopicPartition
from harness import expect, main, wait_until

SCANS = 50


def slow_link(c):
    """Returns the address at which the mirror reaches the copy."""
    def carry(request):
        time.sleep(0 if CONTROL else len(request.body) / 100_000)

    far = types.SimpleNamespace(parts={"store": c.parts["copy"]}, info=c.info, nodes=[])
    return Proxy(far, before=carry).url


def run_job(s):
    """Makes a label for each scan from the group's position on, and then commits."""
    consumer = s.consumer("labeller")
    scans = s.read("scans", offset=max(consumer.committed([TopicPartition("scans", 0)], 30)[0].offset, 0))
    consumer.close()
    if scans:
        s.produce("labels", [(key, os.urandom(60_000)) for _, key, _ in scans])
        s.commit("labeller", "scans", {0: scans[-1][0] + 1})


def case():
    s = Turntable(epoch_length="1s")
    c, copy = s.cluster, add_part(s.cluster, "copy", "store", 9100)
    s.create("scans")
    s.create("labels")
    s.produce("scans", [(b"P0", b"scan")])
    run_job(s)
    s.produce("scans", [(b"P%d" % n, b"scan") for n in range(1, SCANS)])
    add_mirror(c, "mirror", slow_link(c))
    await_copy_of(c, time.time())

    c.pause("mirror")  # only so that the output has its checkpoint before the next cut, as a busy table's does
    run_job(s)
    labels = c.call("GET", "/v1/topics/labels").ok().json()["table"]
    assert wait_until(lambda: c.versions(labels)[-1]["kind"] == "checkpoint", 30)
    done = time.time()
    c.resume("mirror")
    assert wait_until(lambda: seconds(head(c)["began"]) > done, 60), "no cut was made"
    print(head(c))
    lose_the_region(c)
    c.kill("mirror")

    report = fail_over(c, copy)
    if "labeller" in str(report):
        return "the promotion names the group"
    Server.__init__(s)
    run_job(s)
    scans, made = ({key for _, key, _ in s.read(topic)} for topic in ("scans", "labels"))
    assert len(scans) == SCANS
    expect(made == scans, f"the job has nothing left to read, but {len(scans - made)} of the {len(scans)} scans in the new cluster have no label")


main(case)
