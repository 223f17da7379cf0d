"""Real producers that reach the nodes only through TCP proxies, as they do behind NAT or a load balancer."""

import contextlib
import signal
import socket
import threading
import urllib.request

from clients import Cluster, Librdkafka, until
from test_producers import LATENCY, check, each_client, steady_load


class Proxy(contextlib.AbstractContextManager):
    """Deals new connections out among its nodes. Like a load balancer, it leaves old ones with a node that it no longer chooses."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = "127.0.0.1:%d" % self.listener.getsockname()[1]
        self.nodes, self.connections, self.sent = [], [], {}
        threading.Thread(target=self.accept, daemon=True).start()

    def __exit__(self, *_):
        self.listener.shutdown(socket.SHUT_RDWR)
        self.listener.close()

    def accept(self):
        with contextlib.suppress(OSError):
            while True:
                client, _ = self.listener.accept()
                node = self.nodes[len(self.connections) % len(self.nodes)]
                self.connections.append(client)
                threading.Thread(target=self.serve, args=(client, node), daemon=True).start()

    def serve(self, client, node):
        with client, contextlib.suppress(OSError), socket.create_connection(node["kafka"].split(":")) as server:
            answers = threading.Thread(target=self.copy, args=(server, client, None), daemon=True)
            answers.start()
            self.copy(client, server, node["name"])
            answers.join()

    def copy(self, source, sink, name):
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
                self.sent[name] = self.sent.get(name, 0) + len(data)
        for end in (source, sink):
            cut(end)

    def busiest(self):
        """Returns the node that gets the producer's records."""
        self.sent = {}
        until("records pass", lambda: any(self.sent.get(n["name"], 0) > 20_000 for n in self.nodes))
        return max(self.nodes, key=lambda n: self.sent.get(n["name"], 0))


def cut(connection):
    with contextlib.suppress(OSError):
        connection.shutdown(socket.SHUT_RDWR)


def ready(node):
    try:
        return urllib.request.urlopen(node["url"] + "/readyz", timeout=1).status == 200
    except OSError:
        return False


def restart(cluster, node, *flags):
    cluster.signal(node, signal.SIGKILL)
    until("the node is gone", lambda: not ready(cluster.nodes[node]))
    cluster.restart(node, *flags)
    until("the node is back", lambda: ready(cluster.nodes[node]))


def goes_on(p):
    sent = p.sent + 160
    until("every partition goes on", lambda: all(n in p.answers for n in range(sent - 16, sent)))


@each_client
def test_behind_nat(tmp_path, client):
    with Cluster(tmp_path, *LATENCY) as cluster, Proxy() as a, Proxy() as b, Proxy() as c:
        for i, proxy in enumerate([a, b, c]):
            proxy.nodes = [cluster.nodes[i]]
            restart(cluster, i, "--kafka-advertise", proxy.address)
        table = cluster.create()
        p = client(cluster, table, {"bootstrap.servers": a.address})
        with steady_load([p]):
            goes_on(p)
            for connection in a.connections + b.connections + c.connections:
                cut(connection)
            goes_on(p)
        # The rows' own bytes have passed the proxies, so the producer went round none of them.
        assert sum(proxy.sent.get(proxy.nodes[0]["name"], 0) for proxy in [a, b, c]) > 20 * p.sent
        assert not check(cluster, table, p)


@each_client
def test_behind_one_load_balancer(tmp_path, client):
    with Proxy() as proxy, Cluster(tmp_path, "--nodes", "4", *LATENCY, TURNTABLE_KAFKA_ADVERTISE=proxy.address) as cluster:
        proxy.nodes = list(cluster.nodes)
        table = cluster.create()
        timeouts = {"request.timeout.ms": 3000} | ({"socket.timeout.ms": 3000} if client is Librdkafka else {})
        p = client(cluster, table, {"bootstrap.servers": proxy.address} | timeouts)
        with steady_load([p]):
            for _ in range(4):  # Each time the producer comes to another node, with batches in flight.
                proxy.busiest()
                for connection in list(proxy.connections):
                    cut(connection)
                goes_on(p)
            for fault in [signal.SIGSTOP, signal.SIGKILL, signal.SIGTERM]:
                node = proxy.busiest()
                index = cluster.nodes.index(node)
                proxy.nodes = [n for n in cluster.nodes if n is not node]
                cluster.signal(index, fault)
                try:
                    goes_on(p)
                finally:
                    if fault == signal.SIGSTOP:
                        cluster.signal(index, signal.SIGCONT)  # it now reads the batches that were given up
                if fault != signal.SIGSTOP:
                    until("the node is gone", lambda: closed(node))
                    cluster.restart(index)
                until("the node is back", lambda: ready(node))
        assert not check(cluster, table, p)


def closed(node):
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", int(node["kafka"].split(":")[1]))) != 0
