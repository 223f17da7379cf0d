"""Runs the README's shell blocks in a copy of the repository, and the tutorial's in an empty directory.

A line that starts with "# " is output that its block must print. Only the ports are changed, to free ones.
"""

import contextlib
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import urllib.parse

import local
import pytest

ROOT = pathlib.Path(__file__).parents[2]
DEFAULT_PORT = 7400


def blocks(page):
    return re.findall(r"^```sh\n(.*?)^```$", (ROOT / page).read_text(), re.MULTILINE | re.DOTALL)


@contextlib.contextmanager
def first_terminal(command, directory):
    """Runs the command that starts a cluster, and ends it as Ctrl-C does."""
    # Without the variables that other tests have set for their nodes.
    env = {k: v for k, v in os.environ.items() if not k.startswith("TURNTABLE_")} | {"TURNTABLE_BASE_PORT": "0"}
    with subprocess.Popen(["bash", "-c", command], cwd=directory, env=env, start_new_session=True) as process:
        try:
            yield local.await_cluster(process, directory / "turntable-data", seconds=600)  # It builds first.
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGINT)


def with_duckdb(home):
    """Returns an environment whose duckdb has nothing left to download."""
    env = os.environ | {"HOME": str(home), "PATH": os.path.dirname(sys.executable) + os.pathsep + os.environ["PATH"]}
    # Go keeps its caches under HOME too. Without them, `go run` would compile everything again within the steps' time limit.
    caches = ["GOCACHE", "GOMODCACHE"]
    env |= dict(zip(caches, subprocess.check_output(["go", "env", *caches], text=True).splitlines(), strict=True))
    installs = "".join(f"INSTALL '{local.duckdb_extension(name)}';" for name in ("httpfs", "avro", "iceberg"))
    subprocess.run(["duckdb", "-c", installs], env=env, check=True)
    return env


def play(start: str, steps: list[str], directory: pathlib.Path, home: pathlib.Path) -> None:
    with first_terminal(start, directory) as cluster:
        shift = urllib.parse.urlsplit(cluster.urls[0]).port - DEFAULT_PORT
        script = re.sub(r"(?<=127\.0\.0\.1:)\d+", lambda port: str(int(port[0]) + shift), "printf '\\0'\n".join(steps))
        done = subprocess.run(["bash", "-euc", script], cwd=directory, env=with_duckdb(home),
                              check=False, capture_output=True, text=True, timeout=120)

    assert done.returncode == 0, done.stderr
    for block, printed in zip(steps, done.stdout.split("\0"), strict=True):
        promised = re.findall(r"^# (.*)", block, re.MULTILINE)
        assert promised, f"this block shows no output, so nothing would notice if it broke:\n{block}"
        for line in promised:
            assert line in printed.splitlines(), f"{block}\nprinted:\n{printed}"


def test_the_readme_works(tmp_path: pathlib.Path) -> None:
    start, *steps = blocks("README.md")
    steps.remove("make test\n")  # CI runs that itself.
    clone = tmp_path / "clone"
    shutil.copytree(ROOT, clone, ignore=shutil.ignore_patterns(".*", "bin", "turntable-data"))
    play(start, steps, clone, tmp_path)


def test_the_tutorial_works(tmp_path: pathlib.Path, monkeypatch: pytest.MonkeyPatch) -> None:
    _install_program, _install_client, start, *steps = blocks("docs/tutorial.md")  # `make build` stands in for the first.
    monkeypatch.setenv("PATH", str(ROOT / "bin"), prepend=os.pathsep)
    empty = tmp_path / "empty"
    empty.mkdir()
    play(start, steps, empty, tmp_path)
