"""Three machines, each with a Kafka broker, a controller and a Connect worker that runs Iceberg's sink."""

import re
import subprocess

import requests

from system import until
from systems.iceberg import JAVA, IcebergTable

PARTITIONS = 12
BROKER = {
    "process.roles": "broker,controller", "controller.listener.names": "CONTROLLER", "inter.broker.listener.name": "REPLICAS",
    "listener.security.protocol.map": "CLIENTS:PLAINTEXT,REPLICAS:PLAINTEXT,CONTROLLER:PLAINTEXT",
    "default.replication.factor": 3, "min.insync.replicas": 2, "num.partitions": PARTITIONS, "num.replica.fetchers": 4,
    "offsets.topic.num.partitions": 3, "transaction.state.log.num.partitions": 3, "group.initial.rebalance.delay.ms": 0,
    # A dead machine is noticed after 3 s, where the defaults take 9 s for a broker and 45 s for a consumer.
    "broker.session.timeout.ms": 3000, "broker.heartbeat.interval.ms": 500, "group.min.session.timeout.ms": 3000,
    "controller.quorum.fetch.timeout.ms": 1000,
}
SESSION = {"session.timeout.ms": 3000, "heartbeat.interval.ms": 500}
WORKER = SESSION | {f"consumer.{key}": value for key, value in SESSION.items()} | {
    "group.id": "workers", "config.storage.topic": "configs", "offset.storage.topic": "offsets", "status.storage.topic": "statuses",
    "offset.storage.partitions": 1, "status.storage.partitions": 1, "scheduled.rebalance.max.delay.ms": 0, "plugin.discovery": "service_load",
    "key.converter": "org.apache.kafka.connect.storage.StringConverter", "value.converter": "org.apache.kafka.connect.json.JsonConverter",
    "value.converter.schemas.enable": "false", "consumer.max.poll.records": 5000,
    "offset.flush.interval.ms": 100,  # An idle task looks for the sink's commit requests only this often. The default is a minute.
}
SINK = {f"iceberg.kafka.{key}": value for key, value in SESSION.items()} | {
    "connector.class": "org.apache.iceberg.connect.IcebergSinkConnector", "tasks.max": PARTITIONS, "topics": "scans", "iceberg.tables": "freight.scans",
    "iceberg.control.commit.interval-ms": 1000, "iceberg.control.commit.timeout-ms": 5000,  # The defaults are five minutes, and 30 s.
}


class Kafka(IcebergTable):
    protocol, warm_up, lag = "kafka", 15, 60

    def start(self):
        self.addresses, replicas, controllers, workers = ([next(self.ports) for _ in range(3)] for _ in range(4))
        far_replicas, far_controllers = [self.far(p) for p in replicas], [self.far(p) for p in controllers]
        listeners = "CLIENTS://127.0.0.1:{},REPLICAS://127.0.0.1:{},CONTROLLER://127.0.0.1:{}".format
        brokers = [self.configure(f"broker-{i}", BROKER | {
            "node.id": i, "log.dirs": self.directory / f"broker-{i}", "listeners": listeners(port, replicas[i], controllers[i]),
            "advertised.listeners": listeners(port, far_replicas[i], far_controllers[i]),
            "controller.quorum.voters": ",".join(f"{n}@127.0.0.1:{p}" for n, p in enumerate(far_controllers)),
        }) for i, port in enumerate(self.addresses)]
        for formatting in [subprocess.Popen([*JAVA, "kafka.tools.StorageTool", "format", "-t", "dHVybnRhYmxlLWthZmthcw", "-c", path],
                                            stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for path in brokers]:
            formatting.wait()
        for i, path in enumerate(brokers):
            self.run(f"broker-{i}", [*JAVA, "kafka.Kafka", path])
        catalog = {f"iceberg.catalog.{key}": value for key, value in self.create_table().items()}
        for i in range(3):
            until(lambda: "Kafka Server started" in self.log(f"broker-{i}"))
        servers = ",".join(f"127.0.0.1:{port}" for port in self.addresses)
        for i, port in enumerate(workers):
            path = self.configure(f"worker-{i}", WORKER | {"bootstrap.servers": servers, "listeners": f"http://127.0.0.1:{port}"})
            self.run(f"worker-{i}", [*JAVA, "org.apache.kafka.connect.cli.ConnectDistributed", path])
        for port in workers:
            until(lambda: requests.get(f"http://127.0.0.1:{port}/health").ok)
        sink = f"http://127.0.0.1:{workers[0]}/connectors/sink"
        requests.put(f"{sink}/config", json=SINK | catalog).raise_for_status()
        until(lambda: [task["state"] for task in requests.get(f"{sink}/status").json()["tasks"]] == ["RUNNING"] * PARTITIONS)

    def configure(self, name, settings):
        path = self.directory / f"{name}.properties"
        path.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        return path

    def lose_machine(self):
        """The worst machine has both the active controller and the task that commits to Iceberg."""
        epoch = lambda i: max(map(int, re.findall(r"Becoming the active controller at epoch (\d+)", self.log(f"broker-{i}"))), default=-1)
        commits = lambda i: self.log(f"worker-{i}").count("completed commit")
        self.destroy(f"broker-{max(range(3), key=epoch)}", f"worker-{max(range(3), key=commits)}")
