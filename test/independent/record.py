"""The record: everything that clients sent and got back, and what was done to the cluster."""

import json
import os
import threading
import time


class Record:
    """Appends events to a file, one JSON object a line. Times are seconds since it was opened."""

    def __init__(self, path):
        self._file = open(path, "w", buffering=1)
        self._lock = threading.Lock()
        self._zero = time.monotonic()
        self.add("opened", unix_time=time.time())

    def now(self):
        return time.monotonic() - self._zero

    def add(self, op, **fields):
        event = {"op": op, "end": self.now(), **fields}
        line = json.dumps(event, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")
        return event

    def fault(self, what):
        """Notes an action, with the time of day so that it can be found in the logs."""
        self.add("fault", what=what, utc=time.strftime("%H:%M:%S", time.gmtime()), load=round(os.getloadavg()[0]))

    def require(self, holds, promise, detail):
        """Notes something that was judged on the spot, since it needs no other event."""
        self.add("requirement", holds=bool(holds), promise=promise, detail=detail)


def load(path):
    with open(path) as file:
        return [json.loads(line) for line in file]


def select(events, op, **equal):
    return [e for e in events if e["op"] == op and all(e.get(k) == v for k, v in equal.items())]
