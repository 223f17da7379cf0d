"""A local cluster and its store, as Python's data tools see them. The rivals' comparison uses this too."""

import contextlib
import copy
import http.client
import importlib.resources
import json
import os
import pathlib
import socket
import subprocess
import time
import urllib.parse
import uuid

import duckdb
import pyarrow.fs

BINARY = pathlib.Path(__file__).parents[2] / "bin" / "turntable"
REGION = "us-east-1"
DELEGATION = "header.X-Iceberg-Access-Delegation"
# No engine's AWS library may look for keys beyond this machine.
os.environ.update(AWS_EC2_METADATA_DISABLED="true", AWS_ENDPOINT_URL_STS="http://127.0.0.1:1")


class Cluster:
    """A running cluster, as its cluster.json describes it."""

    def __init__(self, path):
        described = json.loads(pathlib.Path(path).read_text())
        self.token, self.store = described["token"], described["store"]
        self.urls = [p["url"] for p in described["processes"] if p["role"] == "node"]

    def token_only(self, right="read", tables=None):
        """Returns the cluster as an analyst has it: with a token of their own, and no keys for the store."""
        limited = copy.copy(self)
        scope = {} if tables is None else {"tables": tables}
        made = self.node(0).call("POST", "/v1/tokens", json.dumps({"name": uuid.uuid4().hex, "right": right, **scope}))
        limited.token, limited.store = json.loads(made)["token"], {key: self.store[key] for key in ("endpoint", "bucket")}
        return limited

    def with_engine_keys(self):
        """Returns the cluster with the store keys for engines that are vended none."""
        limited = copy.copy(self)
        limited.store = self.store | {key: self.store[f"engine_{key}"] for key in ("access_key", "secret_key")}
        return limited

    def node(self, i):
        return Node(self.urls[i % len(self.urls)], self.token)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as free:
        return free.getsockname()[1]


def await_cluster(process, directory, seconds=120):
    """Returns the cluster that process is starting in directory."""
    described, deadline = pathlib.Path(directory) / "cluster.json", time.monotonic() + seconds
    while not described.exists():
        if process.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(f"the cluster did not start: see the logs in {directory}")
        time.sleep(0.1)
    return Cluster(described)


@contextlib.contextmanager
def up(directory, base_port, *flags):
    """Runs `turntable up` for the length of a with block."""
    command = [BINARY, "up", "--dir", directory, "--base-port", str(base_port), *flags]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        try:
            yield await_cluster(process, directory)
        finally:
            process.terminate()


class Node:
    """One connection to one node, for one thread."""

    def __init__(self, url, token):
        self.url, self.token = url, token
        self.connection = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=90)
        self.retries = 0

    def call(self, method, path, body=None, headers=None):
        """Returns the body of a 2xx answer. Tries again if the node says to, or has hung up."""
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **(headers or {})}
        for _ in range(100):
            try:
                self.connection.request(method, path, body, headers)
                response = self.connection.getresponse()
                status, answer = response.status, response.read()
            except ConnectionError as e:
                self.connection.close()
                status, answer = 503, repr(e)
            if status == 428:
                headers["Turntable-Generation"] = response.headers["Turntable-Generation"]
                continue
            if status not in (429, 503, 504):
                break
            self.retries += 1
            time.sleep(0.1)
        if status >= 300:
            raise RuntimeError(f"{method} {path}: {status} {answer}")
        return answer

    def create(self, table, columns):
        self.call("PUT", f"/v1/tables/{table}", json.dumps({"columns": columns}))

    def append(self, table, ndjson):
        """Returns the version in which the rows landed."""
        headers = {"Content-Type": "application/x-ndjson", "Idempotency-Key": uuid.uuid4().hex}
        return json.loads(self.call("POST", f"/v1/tables/{table}/rows", ndjson, headers))["version"]

    def load(self, table):
        """Returns the table's Iceberg load result."""
        return json.loads(self.call("GET", f"/iceberg/v1/namespaces/default/tables/{table}"))


def s3_keys(store):
    """Returns the Iceberg properties by which an engine uses the store's keys, or asks the catalog for some."""
    if "access_key" not in store:
        return {DELEGATION: "vended-credentials"}
    return {"s3.access-key-id": store["access_key"], "s3.secret-access-key": store["secret_key"], DELEGATION: ""}


def file_system(store):
    return pyarrow.fs.S3FileSystem(access_key=store["access_key"], secret_key=store["secret_key"],
                                   endpoint_override=store["endpoint"], region=REGION)


def duckdb_extension(name):
    """Returns the path of an extension in its Python package, so that DuckDB need not download it."""
    folder = importlib.resources.files(f"duckdb_extension_{name}") / "extensions" / f"v{duckdb.__version__}"
    return os.path.join(folder, f"{name}.duckdb_extension")


def connect_duckdb(store, *extensions):
    """Returns a DuckDB of its own, with the store's keys if there are any."""
    db = duckdb.connect(config={"autoinstall_known_extensions": False})
    for name in ("httpfs", *extensions):
        db.load_extension(duckdb_extension(name))
    db.execute("SET TimeZone = 'UTC'")
    if "access_key" in store:
        endpoint = urllib.parse.urlsplit(store["endpoint"])
        db.execute(f"""
            CREATE SECRET (TYPE s3, KEY_ID '{store["access_key"]}', SECRET '{store["secret_key"]}', REGION '{REGION}',
                           ENDPOINT '{endpoint.netloc}', URL_STYLE 'path', USE_SSL {endpoint.scheme == "https"})""")
    return db


def attach_duckdb(cluster, url, base="iceberg"):
    """Returns a DuckDB in which the cluster's tables are turntable.default.NAME."""
    db = connect_duckdb(cluster.store, "avro", "iceberg")
    own_keys = ", ACCESS_DELEGATION_MODE 'none'" if "access_key" in cluster.store else ""
    db.execute(f"ATTACH '' AS turntable (TYPE iceberg, ENDPOINT '{url}/{base}', TOKEN '{cluster.token}'{own_keys})")
    return db
