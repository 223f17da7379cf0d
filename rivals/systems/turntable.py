"""Three nodes and three members of the catalog, with default settings."""

import os
import re
import secrets
import subprocess

import requests

import local
from system import ACCESS_KEY, DRIVER, HOP, SCHEMA, SECRET_KEY, System, until

TYPES = ["string", "timestamptz", "int", "string", "string", "double", "long", "boolean"]


class Turntable(System):
    protocol, extensions = "turntable", ("avro", "iceberg")

    def start(self):
        self.secret = secrets.token_hex(26)
        env = os.environ | {"TURNTABLE_SECRET": self.secret, "AWS_ACCESS_KEY_ID": ACCESS_KEY, "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
        self.token = subprocess.check_output([local.BINARY, "token", "first"], env=env, text=True).strip()
        self.driver_env = {"TURNTABLE_TOKEN": self.token}
        members = [f"127.0.0.1:{next(self.ports)}" for _ in range(6)][::2]  # A member takes the next port too.
        self.catalog = [f"https://{member}" for member in members]
        for i, member in enumerate(members):
            self.run(f"catalog-{i}", [local.BINARY, "catalog", "--listen", member, "--members", ",".join(members), "--dir", f"catalog-{i}"], env=env)
        self.addresses = [next(self.ports) for _ in range(3)]
        for port in self.addresses:
            self.run(f"node-{port}", [
                local.BINARY, "node", "--name", f"node-{port}", "--listen", f"127.0.0.1:{port}", "--advertise", "127.0.0.1",
                "--peer-listen", f"127.0.0.1:{next(self.ports)}", "--catalog", ",".join(self.catalog),
                "--store", f"http://127.0.0.1:{self.store_port}", "--catalog-latency", HOP, "--peer-latency", HOP], env=env)
        columns = [{"name": name, "type": kind} for name, kind in zip(SCHEMA.names, TYPES)]
        for port in self.addresses:
            until(lambda: self.call("PUT", port, "/v1/tables/scans", json={"columns": columns}).ok)

    def call(self, method, port, path, **options):
        return requests.request(method, f"http://127.0.0.1:{port}{path}", headers={"Authorization": f"Bearer {self.token}"}, **options)

    def lose_machine(self):
        """The worst machine has both the node that holds the table's turn and the catalog's leader."""
        holder = next(p for p in self.addresses if re.search(r"^turntable_held_turns [1-9]", self.call("GET", p, "/metrics").text, re.M))
        leader = subprocess.check_output([DRIVER, "leader", self.secret, *self.catalog], text=True)
        self.destroy(f"node-{holder}", f"catalog-{leader}")

    def reader(self):
        db, port = super().reader(), next(p for p in self.addresses if f"node-{p}" in self.processes)
        db.execute(f"ATTACH '' AS t (TYPE iceberg, ENDPOINT 'http://127.0.0.1:{port}/iceberg', TOKEN '{self.token}', ACCESS_DELEGATION_MODE 'none')")
        return db

    def table(self, _db):
        return "t.default.scans"
