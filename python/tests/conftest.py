"""Runs a real cluster: TEST_TURNTABLE_BINARY, or bin/turntable of this checkout."""

import contextlib
import json
import os
import pathlib
import subprocess
import time

import pytest

import turntable

BINARY = os.environ.get("TEST_TURNTABLE_BINARY", pathlib.Path(__file__).parents[2] / "bin" / "turntable")


@contextlib.contextmanager
def running(directory, *more):
    # Latency keeps writes in flight, so that a killed node goes with some.
    flags = ["--dir", directory, "--base-port", "0", "--store-latency", "10ms", "--catalog-latency", "10ms", *more]
    with subprocess.Popen([BINARY, "up", *flags]) as up:
        try:
            deadline = time.monotonic() + 60
            while not (directory / "cluster.json").exists():
                assert up.poll() is None and time.monotonic() < deadline, "the cluster did not start"
                time.sleep(0.05)
            yield json.loads((directory / "cluster.json").read_text())
        finally:
            up.terminate()


@pytest.fixture(scope="session")
def directory(tmp_path_factory):
    path = tmp_path_factory.mktemp("cluster")
    with running(path):
        yield path


@pytest.fixture
def db(directory):
    with turntable.Client.local(directory) as client:
        yield client


@pytest.fixture
def own_cluster(tmp_path):
    with running(tmp_path) as cluster:
        yield cluster


@pytest.fixture
def secure_cluster(tmp_path):
    with running(tmp_path, "--tls") as cluster:
        yield cluster
