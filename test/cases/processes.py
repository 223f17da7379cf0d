"""The processes of a cluster that `turntable up` started, and the faults that they and their links can be given.

The cases and the independent check (test/independent) both build on this."""
import contextlib, json, os, pathlib, subprocess, time


def wait_until(condition, seconds, step=0.1):
    deadline = time.monotonic() + seconds
    while not (result := condition()) and time.monotonic() < deadline:
        time.sleep(step)
    return result


def stat(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return []


class Processes:
    def __init__(self, directory):
        self.directory, self.parts, self.token, self._start_times = directory, {}, None, {}
        self.began, self.started_since_nodes = time.time(), set()  # the parts that have started since a node last ran

    def adopt(self):
        """Takes over the parts that `up` has described."""
        self.info = json.loads((self.directory / "cluster.json").read_text())
        self.token, self.parts = self.info["token"], {part["name"]: part for part in self.info["processes"]}
        for part in self.parts.values():
            self._note_start(part["pid"])

    def _note_start(self, pid):
        """A busy machine reuses a process's id within minutes, so a part is known by its start time too."""
        self._start_times[pid] = stat(pid)[19:20]

    def names(self, role="node"):
        return [name for name, part in list(self.parts.items()) if part["role"] == role]

    def log(self, name):
        return (self.directory / "logs" / f"{name}.log").read_text(errors="replace")

    def is_running(self, name):
        pid = self.parts[name]["pid"]
        fields = stat(pid)
        if not fields or pid in self._start_times and fields[19:20] != self._start_times[pid]:
            return False
        state, threads = fields[0], int(fields[17])
        return state != "Z" or threads > 1  # A zombie's other threads may still hold its ports.

    def signal(self, number, *names):
        for name in filter(self.is_running, names):
            if self.parts[name]["argv"][1:2] == ["node"]:
                self.started_since_nodes.clear()
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.parts[name]["pid"], number)

    def start(self, *names):
        """Starts parts again with their own `argv` and `env`, which a test may have changed."""
        for name in names:
            part = self.parts[name]
            self.started_since_nodes.add(name)
            with open(self.directory / "logs" / f"{name}.log", "a") as log:
                # In our own group, a paused part would get SIGHUP when our shell exits.
                part["pid"] = subprocess.Popen(part["argv"], env=dict(entry.split("=", 1) for entry in part["env"]),
                                               stdout=log, stderr=log, start_new_session=True).pid
            self._note_start(part["pid"])

    def cut(self, these, those, verdict="drop", one_way=False):
        """Applies an nftables verdict to what these parts send to those, and unless one_way to the reverse."""
        a, b = (", ".join(self.parts[name]["host"] for name in side) for side in (these, those))
        rules = "".join(f"ip saddr {{ {x} }} ip daddr {{ {y} }} meta l4proto tcp {verdict};" for x, y in [(a, b), (b, a)][:1 if one_way else 2])
        subprocess.run(["nft", "-f", "-"], input=f"table ip cuts {{ chain input {{ type filter hook input priority 0; {rules} }}; }}\n", text=True, check=True)

    def heal(self):
        subprocess.run(["nft", "flush", "ruleset"], check=True)
