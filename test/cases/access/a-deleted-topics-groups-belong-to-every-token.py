# needs: kafka
"""docs/kafka.md: "A group belongs to the tokens that may read all of its topics. Other tokens can't see it or join it." docs/security.md: --tables hides every other table.
A group reads a hidden table through a topic. While that topic is deleted, its name leads to no table, and the check of a right on no table passes for every token.
So a token for another table sees the group and its offsets, and can delete it. Once the topic is defined again, the group has lost its place."""
import time

import confluent_kafka
import confluent_kafka.admin
from _ingest_kafka import brokers
from harness import Cluster, expect, main

TOPIC, GROUP = "payroll-events", "payroll-export"


def settings(c, token):
    return {"bootstrap.servers": ",".join(brokers(c)), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any", "sasl.password": token, "log_level": 2}


def reach(c, token):
    """Returns the groups that a token sees, and whether it could delete the group."""
    seen, admin = c.call("GET", "/v1/consumers", token=token).ok().json()["groups"], confluent_kafka.admin.AdminClient(settings(c, token))
    return seen, admin.delete_consumer_groups([GROUP], request_timeout=10)[GROUP].exception() is None


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    c.create("payroll")
    c.append("payroll", [{"id": i} for i in range(100)]).ok()
    c.call("PUT", f"/v1/topics/{TOPIC}", {"table": "payroll"}).ok()
    consumer = confluent_kafka.Consumer({**settings(c, c.token), "group.id": GROUP})
    consumer.commit(offsets=[confluent_kafka.TopicPartition(TOPIC, 0, 42)], asynchronous=False)
    consumer.close()
    depot = c.new_token("depot", "read", tables=["scans"])
    assert c.call("GET", "/v1/consumers").json()["groups"] and reach(c, depot) == ([], False)
    c.call("DELETE", f"/v1/topics/{TOPIC}").ok()
    time.sleep(6)
    seen, deleted = reach(c, depot)
    left = c.call("GET", "/v1/consumers").json()["groups"]
    expect(not seen and not deleted, f"a read token for scans sees {seen}, and has deleted it: {deleted}; the admin now sees {left}")


main(case)
