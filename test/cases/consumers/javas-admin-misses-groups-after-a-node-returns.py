# needs: kafka
"""docs/kafka.md: Kafka's admin clients can list groups. While a node is away, Java's is given another's address for it, and it keeps that connection when the node returns.
Each node listed only its own groups, so those of the one that had returned were missing, with no error."""
import signal
import subprocess

from _ingest_kafka import Connection, brokers
from _operator_parts import commit
from harness import Cluster, expect, main, wait_until

GROUPS = 30
LISTER = """
import java.util.*;

public class Lister {
    public static void main(String[] words) throws Exception {
        var admin = org.apache.kafka.clients.admin.Admin.create(Map.<String, Object>of(
            "bootstrap.servers", words[0], "security.protocol", "SASL_PLAINTEXT", "sasl.mechanism", "PLAIN", "sasl.jaas.config",
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=any password=\\"" + words[1] + "\\";"));
        for (var in = new Scanner(System.in); in.hasNextLine(); in.nextLine())
            System.out.println(admin.listGroups().all().get().size());
    }
}
"""


def case() -> None:
    c = Cluster("--nodes 3")
    c.create("scans")
    link = Connection(c)
    for n in range(GROUPS):
        assert wait_until(lambda n=n: commit(link, f"g{n}", "scans", 0) == 0, 20)
    (source := c.directory / "Lister.java").write_text(LISTER)
    java = subprocess.Popen(["java", "-XX:-UsePerfData", "-cp", ".venv-kafka/jars/*", source, ",".join(brokers(c)), c.token], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def listed() -> int:
        print(file=java.stdin, flush=True)
        return int(java.stdout.readline())

    assert wait_until(lambda: listed() == GROUPS, 60)
    for node in c.nodes:
        c.signal(signal.SIGTERM, node)
        assert wait_until(lambda node=node: not c.is_running(node), 30)
        expect(wait_until(lambda: listed() == GROUPS, 15), f"without {node}, it lists {listed()} of {GROUPS} groups")
        c.start(node)
        assert c.await_ready()
        assert wait_until(lambda: all("\nturntable_members 3" in c.call("GET", "/metrics", node=each).text for each in c.nodes), 30)
        expect(wait_until(lambda: listed() == GROUPS, 15), f"since {node} has returned, it lists {listed()} of {GROUPS} groups")


main(case)
