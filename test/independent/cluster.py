"""Starts a cluster with `turntable up`, and harms its processes and links."""

import contextlib
import json
import os
import signal
import subprocess
import time
from pathlib import Path

BASE_PORT = 26000  # Every scenario has a network namespace to itself, so all use the same ports.


def wait_until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def stat(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


def note_start(part):
    """A busy machine reuses a process's id within minutes, so a part is known by its start time too."""
    part["started"] = stat(part["pid"])[19:20]


def is_running(part):
    fields = stat(part["pid"])
    if not fields or fields[19:20] != part["started"]:
        return False
    state, threads = fields[0], int(fields[17])
    return state != "Z" or threads > 1  # A zombie's other threads may still hold its ports.


class Cluster:
    def __init__(self, binary, directory, flags, environment, record):
        self.binary, self.directory, self.record = binary, directory, record
        self._command = [binary, "up", "--dir", str(directory), "--base-port", str(BASE_PORT), "--own-addresses", *flags]
        self._environment = {**os.environ, **environment}
        self._up = None
        self._killed = set()
        self.parts, self.token = {}, None

    def names(self, role="node"):
        return [name for name, part in list(self.parts.items()) if part["role"] == role]

    def up(self):
        self.record.fault("up")
        description = self.directory / "cluster.json"
        stale = description.read_text() if description.exists() else None

        def is_written():
            with contextlib.suppress(FileNotFoundError):
                return description.read_text() != stale

        with open(self.directory.parent / "up.log", "a") as log:
            self._up = subprocess.Popen(self._command, env=self._environment, stdout=log, stderr=log)
        wait_until(lambda: is_written() or self._up.poll() is not None, 90)
        if not is_written():
            raise RuntimeError("`turntable up` wrote no cluster.json; see up.log")
        self.record.require(description.stat().st_mode & 0o777 == 0o600, "commands", "cluster.json has mode 0600")
        content = json.loads(description.read_text())
        self.token = content["token"]
        self.parts = {part["name"]: part for part in content["processes"]}
        for part in self.parts.values():
            note_start(part)
        self._killed.clear()

    def down(self):
        """Stops `up` as a user would, and then whatever it left."""
        for name, part in self.parts.items():
            self.record.require(name in self._killed or is_running(part), "recovery", f"{name} never exits by itself")
        self.record.fault("SIGTERM up")
        self._up.terminate()
        stopped = wait_until(lambda: self._up.poll() is not None, 60)
        left = [name for name, part in self.parts.items() if not part.get("ours") and is_running(part)]
        self.record.require(stopped and not left, "commands", f"SIGTERM stops `up` and every part (left: {left})")
        self.record.require(not (self.directory / "cluster.json").exists(), "commands", "cluster.json is removed at exit")
        self.kill_everything()

    def command(self, *arguments):
        """Runs a command of the binary on this cluster, which must succeed, and returns what it printed."""
        self.record.fault(f"turntable {arguments[0]}")
        done = subprocess.run([self.binary, *arguments, "--dir", self.directory], capture_output=True, text=True, timeout=120)
        self.record.require(done.returncode == 0, "commands", f"`{arguments[0]}` succeeds: {done.stderr[-600:]}")
        return done.stdout

    def kill_everything(self):
        if self._up:
            self._up.kill()
            self.kill(*self.parts)
            self._up.wait()

    def send(self, number, *names):
        self.record.fault(f"{number.name} {' '.join(names)}")
        for name in names:
            if is_running(self.parts[name]):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(self.parts[name]["pid"], number)

    def kill(self, *names, how=signal.SIGKILL):
        self.send(how, *names)
        self._killed.update(names)
        for name in names:
            if not wait_until(lambda part=self.parts[name]: not is_running(part), 60):
                os.kill(self.parts[name]["pid"], signal.SIGKILL)
                raise RuntimeError(f"{name} still ran a minute after {how.name}")

    def start(self, *names):
        self.record.fault(f"start {' '.join(names)}")
        for name in names:
            part = self.parts[name]
            environment = dict(entry.split("=", 1) for entry in part["env"])
            with open(self.directory / "logs" / f"{name}.log", "a") as log:
                # A group of its own, as `up` gives it. In ours, it would get SIGHUP if it was paused when our shell exited.
                part["pid"] = subprocess.Popen(part["argv"], env=environment, stdout=log, stderr=log, process_group=0).pid
            part["ours"] = True
            note_start(part)
            self._killed.discard(name)

    def add_node(self, label, shown_as):
        """Starts one more node, on node-1's address with other ports. The API shows it as shown_as."""
        model = self.parts["node-1"]
        port = BASE_PORT + 1000 + 2 * len(self.parts)
        argv = list(model["argv"])
        changes = {"--name": shown_as, "--listen": f"{model['host']}:{port}", "--peer-listen": f"{model['host']}:{port + 1}"}
        for flag, value in changes.items():
            argv[argv.index(flag) + 1] = value
        env = [entry for entry in model["env"] if not entry.startswith("TURNTABLE_KAFKA_LISTEN=")]  # node-1 has that port
        self.parts[label] = {**model, "name": shown_as, "argv": argv, "env": env, "url": f"http://{model['host']}:{port}"}
        self.start(label)

    def cut(self, these, those, verdict="drop", one_way=False):
        """Applies an nftables verdict to what these send to those, and unless one_way to the reverse."""
        self.record.fault(f"{verdict}: {' '.join(these)} {'->' if one_way else '<->'} {' '.join(those)}")
        ends = [", ".join(self.parts[name]["host"] for name in side) for side in (these, those)]
        directions = [ends] if one_way else [ends, ends[::-1]]
        rules = "".join(f"ip saddr {{ {a} }} ip daddr {{ {b} }} meta l4proto tcp {verdict};" for a, b in directions)
        script = f"table ip cuts {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def heal(self):
        self.record.fault("heal")
        subprocess.run(["nft", "delete", "table", "ip", "cuts"], check=True)
