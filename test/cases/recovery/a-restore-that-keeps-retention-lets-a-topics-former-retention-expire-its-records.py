# needs: kafka
"""T17, P3, O13: retention never removes a row that is younger than `keep`, and `restore --keep-retention` prints the rule that stays on.

A managed topic's retention.ms is raised from 5 s to 7 days after the backup. The catalog is lost, and so is the settings log's part with that change.
The restore has the table's true rule from the version log, and prints that rows stay for 7 days. The first look for old rows then puts the topic's
stale setting in the rule's place, and expires every record. With CONTROL=1 the settings log is whole. Short epochs only bring that look sooner."""
import os
import time

from _durability_parts import (
    keys,
    lose,
    lose_catalog,
    must,
    restore_anyway,
    start,
    tool,
)
from _kafka_clients import producer, send, settings
from confluent_kafka.admin import (
    AdminClient,
    AlterConfigOpType,
    ConfigEntry,
    ConfigResource,
    NewTopic,
)
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="1s")
    admin = AdminClient(settings(c, log_level=0))
    admin.create_topics([NewTopic("orders", 1, 1, config={"retention.ms": "5000"})])["orders"].result()
    table = c.call("GET", "/v1/topics/orders").ok().json()["table"]
    time.sleep(7)  # for the log's first snapshot
    must(tool(c, "backup", "catalog.backup"))
    earlier = set(keys(c, "settings/"))
    week = ConfigEntry("retention.ms", "604800000", incremental_operation=AlterConfigOpType.SET)
    (future,) = admin.incremental_alter_configs([ConfigResource("topic", "orders", incremental_configs=[week])]).values()
    future.result()
    send(producer(c, log_level=0), "orders", [b"order"] * 10)
    time.sleep(8)
    assert len(c.rows(table)) == 10
    c.kill(*c.nodes)
    for key in [] if os.environ.get("CONTROL") else set(keys(c, "settings/")) - earlier:
        lose(c, key)
    lose_catalog(c)

    said = must(restore_anyway(c, "catalog.backup", "--keep-retention")).said
    (told,) = [line for line in said.splitlines() if line.startswith("Retention is")]
    start(c)
    wait_until(lambda: len(c.rows(table)) < 10, 20, 0.5)
    expect((left := len(c.rows(table))) == 10, f"{left} of 10 records are left within a minute, by the rule {c.call('GET', f'/v1/tables/{table}').json().get('retention')}. The restore said: {told}")


main(case)
