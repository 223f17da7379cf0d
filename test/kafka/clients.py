"""A cluster of real processes, and two real producers behind one interface."""

import contextlib
import json
import os
import pathlib
import subprocess
import threading
import time
import urllib.request

import confluent_kafka

BINARY = pathlib.Path(__file__).parents[2] / "bin" / "turntable"


def until(what, condition, seconds=60):
    deadline = time.monotonic() + seconds
    while not condition():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)


class Cluster(contextlib.AbstractContextManager):
    def __init__(self, directory, *flags, **env):
        self.up = subprocess.Popen([BINARY, "up", "--dir", directory, "--base-port", "0", *flags],
                                   env=os.environ | env, stdout=subprocess.DEVNULL)
        path = pathlib.Path(directory) / "cluster.json"
        until("the cluster is up", path.exists)
        info = json.loads(path.read_text())
        self.token, self.nodes = info["token"], [p for p in info["processes"] if p["role"] == "node"]
        self.restarted, self.tables = [], 0

    def __exit__(self, *_):
        for process in [*self.restarted, self.up]:
            process.terminate()
        for process in [*self.restarted, self.up]:
            process.wait()

    def signal(self, node, which):
        os.kill(self.nodes[node]["pid"], which)

    def restart(self, node, *flags):
        p = self.nodes[node]
        with open(p["log"], "a") as log:
            self.restarted.append(subprocess.Popen(p["argv"] + list(flags), env=dict(e.split("=", 1) for e in p["env"]), stderr=log))
        p["pid"] = self.restarted[-1].pid

    def call(self, method, path, body=None):
        request = urllib.request.Request(self.nodes[0]["url"] + path, json.dumps(body).encode() if body else None,
                                         {"Authorization": "Bearer " + self.token, "Content-Type": "application/json"}, method=method)
        with urllib.request.urlopen(request) as response:
            return [json.loads(line) for line in response]

    def create(self, columns="n:long part:int"):
        self.tables += 1
        name = f"t{self.tables}"
        self.call("PUT", "/v1/tables/" + name, {"columns": [dict(zip(("name", "type"), c.split(":"))) for c in columns.split()]})
        return name

    def settings(self):
        return {"bootstrap.servers": ",".join(n["kafka"] for n in self.nodes), "security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "PLAIN"}


class Producer:
    """answers maps each record's number to its error, which is empty if it was acknowledged."""

    def send_row(self, partition, bad=False):
        self.send(partition, json.dumps({"n": "bad" if bad else self.sent, "part": partition}))

    def flush(self):
        until("all is answered", lambda: len(self.answers) == self.sent)


class Librdkafka(Producer):
    @staticmethod
    def settings(cluster, token=None):
        return cluster.settings() | {"sasl.username": "any", "sasl.password": token or cluster.token}

    def __init__(self, cluster, topic, settings={}, token=None):
        self.topic, self.sent, self.answers, self.closed = topic, 0, {}, False
        self.producer = confluent_kafka.Producer(self.settings(cluster, token) | {"enable.idempotence": True} | settings)
        self.poller = threading.Thread(target=self.poll, daemon=True)
        self.poller.start()

    def poll(self):
        while not self.closed:
            self.producer.poll(0.05)

    def send(self, partition, value):
        def answered(error, _, number=self.sent):
            self.answers[number] = str(error or "")

        self.producer.produce(self.topic, value, partition=partition, on_delivery=answered)
        self.sent += 1

    def close(self):
        self.flush()
        self.closed = True
        self.poller.join()
        self.producer = None


class Java(Producer):
    @staticmethod
    def start(cluster, mode, topic, settings={}, token=None):
        login = f'org.apache.kafka.common.security.plain.PlainLoginModule required username="any" password="{token or cluster.token}";'
        settings = cluster.settings() | {"sasl.jaas.config": login} | settings
        return subprocess.Popen(["java", "-cp", os.environ["KAFKA_CLASSPATH"], "Client", mode, topic, *(f"{k}={v}" for k, v in settings.items())],
                                stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def __init__(self, cluster, topic, settings={}, token=None):
        self.sent, self.answers = 0, {}
        self.process = self.start(cluster, "produce", topic, settings, token)
        assert self.process.stdout.readline() == "started\n"
        threading.Thread(target=self.listen, daemon=True).start()

    def listen(self):
        for line in self.process.stdout:
            number, error = line.split(" ", 1)
            self.answers[int(number)] = error.strip()

    def send(self, partition, value):
        self.process.stdin.write(f"{partition} {value}\n")
        self.sent += 1

    def close(self):
        self.flush()
        self.process.stdin.close()
        assert self.process.wait() == 0
