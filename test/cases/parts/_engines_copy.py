"""Kafka consumers that build a new copy of a keyed table without newest_by, by the rules of docs/tables.md."""
import json
import re
import select
import subprocess
import sys

from _kafka_clients import brokers


def new_copy(cluster, table, kind):
    """Returns the rows by their ids, or None if the consumer has stopped at an error. It has ended once it has been silent for 5 s."""
    first, token = brokers(cluster)[0], cluster.token
    login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="any" password="{token}";'
    argv = [sys.executable, "test/kafka/reader.py", kind, first, table, token] if kind != "java" else [
        "java", "-Xmx512m", "-XX:-UsePerfData", "-cp", ".venv-kafka:.venv-kafka/jars/*", "Client", "consume", table, f"bootstrap.servers={first}",
        "security.protocol=SASL_PLAINTEXT", "sasl.mechanism=PLAIN", f"sasl.jaas.config={login}", f"group.id=java-{table}", "auto.offset.reset=earliest"]
    process, copy, seconds = subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0), {}, 60
    while select.select([process.stdout], [], [], seconds)[0]:
        if not (line := process.stdout.readline().decode()):
            return None
        row, seconds = json.loads(re.findall(r'\{"id":[^{}]*\}', line)[-1]), 5
        if row.pop("_turntable_deleted", None):
            copy.pop(row["id"], None)
        else:
            copy[row["id"]] = row
    process.kill()
    assert seconds == 5, "the consumer got no record"
    return copy
