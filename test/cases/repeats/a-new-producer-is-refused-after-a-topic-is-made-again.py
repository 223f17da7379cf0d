# needs: kafka
# fails: new producers in a row have failed their first record
"""Only a producer that is older than a forgotten table of its topic may get INVALID_RECORD, and the manual says to replace it with a new one (K12, P7).

Once a topic has been deleted and made again 17 times within a few minutes, as a test suite does, every new producer's first record gets that error too.

With CONTROL=1 the topic is made again 15 times."""
import os
import time

import harness
from _kafka_clients import producer, settings
from confluent_kafka.admin import AdminClient, NewTopic
from harness import Cluster, expect


def first_record_of_a_new_producer(c):
    client, told = producer(c, log_level=0), []
    client.produce("orders", "value", on_delivery=lambda error, _: told.append(error))
    assert client.flush(60) == 0
    return told[0]


def case():
    c = Cluster("--nodes 1")
    admin = AdminClient(settings(c))
    for _ in range(15 if os.environ.get("CONTROL") else 17):
        admin.create_topics([NewTopic("orders", 1)])["orders"].result(30)
        admin.delete_topics(["orders"])["orders"].result(30)
    admin.create_topics([NewTopic("orders", 1)])["orders"].result(30)
    made, errors = time.monotonic(), []
    while (error := first_record_of_a_new_producer(c)) and time.monotonic() < made + float(os.environ.get("PATIENCE", "20")):
        errors.append(error)
        time.sleep(2)
    expect(not errors, f"{len(errors)} new producers in a row have failed their first record, over {time.monotonic() - made:.0f} s: {errors[:1]}")


harness.main(case)
