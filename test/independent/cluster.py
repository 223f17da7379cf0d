"""Starts a cluster with `turntable up`, and harms its processes and links."""

import contextlib
import functools
import os
import signal
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "cases"))
import processes

BASE_PORT = 26000  # Every scenario has a network namespace to itself, so all use the same ports.

wait_until = functools.partial(processes.wait_until, step=0.05)


class Cluster(processes.Processes):
    """Records each fault, and checks how the parts start and stop."""

    def __init__(self, binary, directory, flags, environment, record):
        super().__init__(directory)
        self.binary, self.record = binary, record
        self._command = [binary, "up", "--dir", str(directory), "--base-port", str(BASE_PORT), "--own-addresses", *flags]
        self._environment = {**os.environ, **environment}
        self._up = None
        self._killed = set()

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
        self.adopt()
        self._killed.clear()

    def down(self):
        """Stops `up` as a user would, and then whatever it left."""
        for name in self.parts:
            self.record.require(name in self._killed or self.is_running(name), "recovery", f"{name} never exits by itself")
        self.record.fault("SIGTERM up")
        self._up.terminate()
        stopped = wait_until(lambda: self._up.poll() is not None, 60)
        left = [name for name, part in self.parts.items() if not part.get("ours") and self.is_running(name)]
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
        self.signal(number, *names)

    def kill(self, *names, how=signal.SIGKILL):
        self.send(how, *names)
        self._killed.update(names)
        for name in names:
            if not wait_until(lambda name=name: not self.is_running(name), 60):
                os.kill(self.parts[name]["pid"], signal.SIGKILL)
                raise RuntimeError(f"{name} still ran a minute after {how.name}")

    def start(self, *names):
        self.record.fault(f"start {' '.join(names)}")
        super().start(*names)
        for name in names:
            self.parts[name]["ours"] = True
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
        self.record.fault(f"{verdict}: {' '.join(these)} {'->' if one_way else '<->'} {' '.join(those)}")
        super().cut(these, those, verdict, one_way)

    def heal(self):
        self.record.fault("heal")
        super().heal()
