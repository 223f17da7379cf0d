# needs: kafka
"""With over 4,096 topics, the list of all topics is cut short in silence, and differs each time. It then has no table at all.

docs/reference/kafka.md: "A cluster may have 10,000 topics". docs/kafka.md: "Create the table first. Its name is then a topic."
kafka-go's producer knows only that list, so it can't write to a table. A subscription by pattern misses topics, and rebalances at each refresh."""
import subprocess
from concurrent.futures import ThreadPoolExecutor

from _kafka_clients import brokers, settings
from confluent_kafka.admin import AdminClient
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("scans")

    def with_topics(numbers):
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda n: cluster.call("PUT", f"/v1/topics/depot-{n}", {"table": "scans"}).ok(), numbers))
        lists = [set(AdminClient(settings(cluster)).list_topics(timeout=60).topics) for _ in range(2)]
        sent = subprocess.run([".venv-kafka/bin/kafkago", brokers(cluster)[0], "scans", cluster.token], input='{"id": 1}\n', capture_output=True, text=True, timeout=100, check=False)
        print(f"{numbers.stop} topics and a table: the lists have {len(lists[0])} and {len(lists[1])}, of which {len(lists[0] & lists[1])} in both. kafka-go: {sent.stderr.strip() or 'sent'}")
        return len(lists[0]), sent.returncode

    assert with_topics(range(4000)) == (4001, 0)
    listed, failed = with_topics(range(4000, 4500))
    expect(listed == 4501 and not failed, f"{listed} of 4,501 topics were listed, and kafka-go {'could not' if failed else 'could'} write to the table")


main(case)
