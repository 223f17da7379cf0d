"""What the systems run on: the store, Postgres, and the proxies in front of them."""

import contextlib
import dataclasses
import glob
import os
import pathlib
import shutil
import signal
import socket
import subprocess
import time

import local

STORE_LATENCY, PEER_LATENCY = "25ms", "1ms"
PROXY = local.BINARY.with_name("delay")


@dataclasses.dataclass
class Site:
    """Where a writer finds everything. It is passed to other processes."""

    cluster: local.Cluster
    postgres_port: int  # by way of a proxy that adds the catalog's latency
    counted_store: str  # the store's endpoint, by way of a proxy that only counts
    dots: pathlib.Path

    def conflicts(self):
        """Returns the commits lost so far: Postgres's unique violations, the store's 412s, and those counted below."""
        return self.dots.stat().st_size

    def count_conflict(self):
        with self.dots.open("ab") as dots:
            dots.write(b".")


@contextlib.contextmanager
def serving(port, command, stop=signal.SIGTERM, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            for _ in range(300):
                with contextlib.suppress(ConnectionError), socket.create_connection(("127.0.0.1", port)):
                    break
                time.sleep(0.1)
            yield
        finally:
            process.send_signal(stop)


@contextlib.contextmanager
def postgres(directory, port):
    """Runs one Postgres with its default durability."""
    initdb = shutil.which("initdb") or max(glob.glob("/usr/lib/postgresql/*/bin/initdb"), default=None)
    if not initdb:
        raise SystemExit("install Postgres first, for example with: apt-get install postgresql")
    tools = pathlib.Path(initdb).resolve().parent
    options = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL, "cwd": directory}
    directory.mkdir()
    if os.geteuid() == 0:  # Postgres refuses to run as root.
        directory.parent.chmod(0o711)
        shutil.chown(directory, "nobody")
        options["user"] = "nobody"
    subprocess.run([initdb, "-D", directory, "-U", "postgres", "--auth=trust", "--no-sync"], check=True, **options)
    command = [tools / "postgres", "-D", directory, "-p", str(port), "-h", "127.0.0.1", "-k", "",
               "-c", "max_connections=1000", "-c", "shared_buffers=1GB"]
    with serving(port, command, stop=signal.SIGINT, **options):
        subprocess.run([tools / "pg_isready", "-q", "-t", "30", "-h", "127.0.0.1", "-p", str(port)], check=False)
        yield


@contextlib.contextmanager
def site(directory, base_port, nodes, catalog_latency):
    """Runs everything. Rivals use only the cluster's store, so for them one node will do."""
    postgres_port, delayed_port, counted_port = (base_port + 1000 + i for i in range(3))
    flags = ["--nodes", str(nodes), "--catalog-members", "3" if nodes > 1 else "1", "--store-latency", STORE_LATENCY,
             "--catalog-latency", catalog_latency, "--peer-latency", PEER_LATENCY]
    with contextlib.ExitStack() as stack:
        stack.enter_context(postgres(directory / "postgres", postgres_port))
        cluster = stack.enter_context(local.up(directory / "cluster", base_port, *flags))
        dots = stack.enter_context(open(directory / "conflicts", "ab"))
        for port, server, delay, conflict in (
            (delayed_port, f"127.0.0.1:{postgres_port}", catalog_latency, "C23505"),
            (counted_port, cluster.store["endpoint"].removeprefix("http://"), "0", "HTTP/1.1 412"),
        ):
            command = [PROXY, "-listen", f"127.0.0.1:{port}", "-server", server, "-round-trip", delay, "-conflict", conflict]
            stack.enter_context(serving(port, command, stdout=dots))
        yield Site(cluster, delayed_port, f"http://127.0.0.1:{counted_port}", directory / "conflicts")
