# needs: kafka
# takes: 90
"""docs/kafka.md: "A consumer can read any table". Each client, with its default settings, reads a table whose partitions have long gaps, live and again from the start:
a keyed table with writes over HTTP (TABLE=keyed), or a plain one with deletes, rejects and records of several lines. The nodes are restarted one by one meanwhile."""
# ruff: noqa: B023 - a function made in a loop is used in that round
import json
import os
import pathlib
import random
import re
import signal
import subprocess
import sys
import threading
import time

import harness
from confluent_kafka import Producer
from harness import Cluster, expect, wait_until

CLIENTS = os.environ.get("CLIENTS", "java,kafka-python,kafkajs,kafka-go,spark").split(",")


def case():
    cluster, keyed = Cluster("--nodes 3"), os.environ.get("TABLE", "keyed") == "keyed"
    brokers = [cluster.parts[node]["kafka"] for node in cluster.nodes]
    cluster.call("PUT", "/v1/tables/scans", {"columns": [{"name": "id", "type": "long", "required": True}, {"name": "n", "type": "long"}]} | ({"key": ["id"]} if keyed else {})).ok()
    login, got, ended = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="any" password="{cluster.token}";', {}, {}

    def start(client, when):
        topic = f"{client}-{when}"
        cluster.call("PUT", f"/v1/topics/{topic}", {"table": "scans"}).ok()
        words = {"java": ["java", "-Xmx128m", "-XX:-UsePerfData", "-cp", ".venv-kafka:.venv-kafka/jars/*", "Client", "consume", topic, f"bootstrap.servers={','.join(brokers)}", f"group.id={topic}",
                          "auto.offset.reset=earliest", "security.protocol=SASL_PLAINTEXT", "sasl.mechanism=PLAIN", f"sasl.jaas.config={login}"],
                 "kafkajs": ["node", "test/kafka/kafkajs_consumer.js", brokers[0], topic, cluster.token], "kafka-go": [".venv-kafka/bin/kafkago", brokers[0], topic, cluster.token, "consume"],
                 }.get(client, [".venv-readers/bin/python" if client == "spark" else sys.executable, "test/kafka/reader.py", client, brokers[0], topic, cluster.token])
        process = subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=os.environ | {"NODE_PATH": ".venv-kafka/node_modules"})
        got[topic], other = [], []

        def listen():
            for line in process.stdout:
                got[topic].extend(map(int, found)) if (found := re.findall(r'"n":(\d+)', line)) else other.append(line.strip()[:300])
            ended[topic] = [line for line in other if re.search("Exception|rror", line)][:3] or other[-3:]
        threading.Thread(target=listen, daemon=True).start()
        return process

    processes = {client: start(client, "live") for client in CLIENTS}
    producer = Producer({"bootstrap.servers": ",".join(brokers), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN", "sasl.username": "any", "sasl.password": cluster.token,
                         "enable.idempotence": True, "log_level": 0})

    def restart():
        for node in cluster.nodes[1:] * bool(os.environ.get("RESTARTS")):
            time.sleep(10)
            cluster.signal(signal.SIGTERM, node)
            wait_until(lambda: not cluster.is_running(node), 60)
            cluster.start(node)
    threading.Thread(target=restart, daemon=True).start()
    for n in range(0, 3000, 10):
        rows = [{"id": random.randrange(8), "n": n + i} for i in range(random.choice([1, 1, 3]))]
        if keyed or n % 30 == 0:
            assert wait_until(lambda: cluster.append("scans", rows, key=str(n)).status == 200, 30)
        else:
            producer.produce("scans", random.choice(["\n".join(map(json.dumps, rows)), "not JSON"]), partition=random.randrange(3))
            producer.poll(0)
        if not keyed and n % 200 == 0:
            cluster.call("DELETE", f"/v1/tables/scans/rows?where=id.eq.{random.randrange(8)}&keep_copies=true")
        time.sleep(0.12)
    assert not producer.flush(30)
    wanted = {row["n"] for row in cluster.rows("scans", "?after=0")}
    wait_until(lambda: all(wanted <= set(some) or topic in ended for topic, some in got.items()), 30)
    ticks = lambda: {client: sum(map(int, pathlib.Path(f"/proc/{process.pid}/stat").read_text().rpartition(")")[2].split()[11:13])) for client, process in processes.items()}
    nodes = lambda: sum(sum(map(int, pathlib.Path(f"/proc/{cluster.parts[node]['pid']}/stat").read_text().rpartition(")")[2].split()[11:13])) for node in cluster.nodes)
    before, by_nodes = ticks(), nodes()
    time.sleep(5)
    print("percent of a core while nothing is written:", {client: (used - before[client]) // 5 for client, used in ticks().items()}, "nodes:", (nodes() - by_nodes) // 5)
    stopped = dict(ended)
    for process in processes.values():
        process.kill()
    for client in CLIENTS:
        start(client, "late")
    wait_until(lambda: all(wanted <= set(some) or topic in ended for topic, some in got.items() if "late" in topic), 45)
    stopped |= {topic: why for topic, why in ended.items() if "late" in topic}
    print(len(wanted), {topic: (len(some), len(wanted - set(some))) for topic, some in got.items()}, stopped)
    expect(not stopped and all(wanted <= set(some) for some in got.values()), f"these stopped or missed rows: {sorted({*stopped, *(topic for topic, some in got.items() if wanted - set(some))})}")


harness.main(case)
