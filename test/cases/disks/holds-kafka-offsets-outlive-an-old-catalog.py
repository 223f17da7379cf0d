# needs: kafka
"""docs/kafka.md: a committed offset outlives the catalog. A group commits before and after a copy of the catalog is made, and another only after it.
The nodes crash, and the catalog goes back to the copy. After a restore, both groups must have their last offsets."""
import shutil

from confluent_kafka import Consumer, TopicPartition
from harness import Cluster, expect, main


def position(c, group, commit=None):
    consumer = Consumer({"bootstrap.servers": c.parts["node-1"]["kafka"], "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN",
                         "sasl.username": "any", "sasl.password": c.token, "group.id": group})
    if commit:
        assert not consumer.commit(offsets=[TopicPartition("scans", 0, commit)], asynchronous=False)[0].error
    offset = consumer.committed([TopicPartition("scans", 0)], 60)[0].offset
    consumer.close()
    return offset


def case():
    c = Cluster("--nodes 2")
    c.create("scans")
    position(c, "early", commit=1)
    c.down()
    shutil.copytree(c.directory / "catalog-1", c.directory / "copy")
    c.up()
    position(c, "early", commit=2)
    position(c, "late", commit=3)
    c.kill(*c.nodes)
    c.down()
    shutil.rmtree(c.directory / "catalog-1")
    (c.directory / "copy").rename(c.directory / "catalog-1")
    c.cli("restore", "--overwrite").check_returncode()
    c.up()
    found = [position(c, group) for group in ("early", "late")]
    expect(found == [2, 3], f"the groups are at {found}")


main(case)
