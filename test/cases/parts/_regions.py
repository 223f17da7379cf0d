"""A cluster with a mirror, and the second region in which that is promoted."""
import datetime
import json
import re
import subprocess
import urllib.request
from typing import Any

from _durability_parts import add_part, get, s3, set_flag, start, tool
from harness import BINARY, Cluster, expect, wait_until


def add_mirror(c: Cluster, name: str, to: str, *flags: str, binary: str = BINARY) -> None:
    """Starts a mirror as one more part of the cluster."""
    argv = [binary, "mirror", "--to", to, "--catalog", ",".join(c.info["catalog"]["endpoints"]), "--store", c.parts["store"]["url"], *flags]
    c.parts[name] = {"name": name, "role": "extra", "host": "127.0.0.1", "env": [f"TURNTABLE_SECRET={c.info['secret']}"], "argv": argv}
    c.start(name)


def spawn_mirror(c: Cluster, to: str, *flags: str) -> "subprocess.Popen[str]":
    """Is add_mirror for a case that wants its exit status."""
    argv = [BINARY, "mirror", "--to", to, "--catalog", ",".join(c.info["catalog"]["endpoints"]), "--store", c.parts["store"]["url"], *flags]
    return subprocess.Popen(argv, env={"TURNTABLE_SECRET": c.info["secret"]}, stderr=subprocess.PIPE, text=True)


def mirror_once(c: Cluster, to: str, **backends: str) -> Any:
    done = tool(c, "mirror", "--once", "--to", to, **backends)
    expect(done.returncode == 0, f"mirror --once fails: {done.said[-600:]}")
    return done


def head(c: Cluster, part: str = "copy") -> Any:
    """The mirror's head, or an empty one."""
    status, body, _ = s3(c, "GET", "/turntable/mirror-head", part=part)
    return json.loads(body) if status == 200 else {}


def seconds(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def await_copy_of(c: Cluster, moment: float, part: str = "copy") -> None:
    """Waits until the copy has all that was acknowledged before a moment."""
    caught_up = wait_until(lambda: seconds(head(c, part).get("whole_before", "2000-01-01T00:00:00Z")) >= moment, 90)
    expect(caught_up, f"the copy does not catch up: {head(c, part)}")


def gauge(port: int, name: str) -> float | None:
    try:
        with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=5) as reply:
            found = re.search(rf"^{name} (\S+)$", reply.read().decode(), re.MULTILINE)
    except OSError:
        return None
    return float(found[1]) if found else None


def listing(c: Cluster, part: str) -> dict[str, str]:
    """All keys of a store, each with its time and tag."""
    found: dict[str, str] = {}
    while True:
        _, body, _ = s3(c, "GET", f"/turntable?list-type=2&start-after={max(found, default='')}", part=part)
        page = dict(re.findall("<Contents><Key>(.*?)</Key>(.*?)</Contents>", body.decode()))
        if not page:
            return found
        found |= page


def contents(c: Cluster, part: str, prefix: str = "") -> dict[str, bytes]:
    """The objects of a store that nothing changes meanwhile."""
    return {key: get(c, key, part) for key in listing(c, part) if key.startswith(prefix)}


def lose_the_region(c: Cluster) -> None:
    c.kill(*(name for name, part in c.parts.items() if part["role"] != "extra"))


def promote(c: Cluster, store: str, *flags: str, name: str = "spare", port: int = 9110) -> Any:
    """Promotes a mirror into a new catalog, and returns the report."""
    catalog = c.parts[name]["url"] if name in c.parts else add_part(c, name, "catalog", port)
    done = tool(c, "restore", "--promote", "--json", *flags, catalog=catalog, store=store, bare=True)
    expect(done.returncode == 0, f"the promotion fails: {done.said[-900:]}")
    return json.loads(done.stdout)


def move_nodes(c: Cluster, store: str, epoch_length: str | None = None, catalog: str = "spare") -> None:
    """Starts the stopped nodes in the second region."""
    set_flag(c, "--store", store)
    set_flag(c, "--catalog", c.parts[catalog]["url"])
    set_flag(c, "--pack-stores", "")
    start(c, epoch_length)


def verify(c: Cluster, store: str, catalog: str = "spare") -> None:
    done = tool(c, "verify", catalog=c.parts[catalog]["url"], store=store)
    expect(done.returncode == 0, f"verify fails in the second region: {done.said[-900:]}")


def fail_over(c: Cluster, store: str, *flags: str, epoch_length: str | None = None) -> Any:
    """Does all that docs/second-region.md asks of an operator, and returns the promotion's report."""
    report = promote(c, store, *flags)
    move_nodes(c, store, epoch_length)
    verify(c, store)
    return report


def cli(c: Cluster, *words: str) -> str:
    """Runs a client's command against the first node, wherever that runs."""
    done = subprocess.run([BINARY, *words, "--url", c.url()], env={"TURNTABLE_TOKEN": c.token}, capture_output=True, text=True, timeout=120, check=False)
    assert done.returncode == 0, done.stderr
    return done.stdout
