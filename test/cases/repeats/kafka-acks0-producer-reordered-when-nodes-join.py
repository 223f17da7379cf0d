"""docs/reference/kafka.md: without idempotence, "a partition's order holds as long as nothing is retried". librdkafka, with acks=0, sends to all
partitions through a slow store while three nodes join. It keeps its connections, since it would lose records unseen with them."""
# needs: kafka
from harness import expect, main
from _ingest_kafka import send_while_nodes_join


def case():
    _, _, mixed = send_while_nodes_join(acks=0)
    expect(not mixed, f"nothing was retried, but the partitions {mixed} are out of order")


main(case)
