"""B1, O30: "Replacing or moving pack stores loses no pack, or is refused."

`pack-stores move` is paused just after it has changed the list. The operator sees it hang, moves the packs back, and starts the nodes as they were.
The first command wakes, and deletes from the main store the keys that it listed at its start. They are the only copies again.
With CONTROL=1 the first command is killed instead of woken."""
import os
import signal
import subprocess
import threading

from _durability_parts import (
    Proxy,
    add_part,
    ids,
    must,
    set_flag,
    start,
    stop,
    tool,
    write,
)
from harness import BINARY, Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    c.create("scans")
    write(c, "scans", *range(10))
    stop(c)
    urls, paused = [add_part(c, f"zone-{n}", "store", 9100 + n) for n in range(3)], threading.Event()

    def pause(request) -> None:
        if request.command == "PUT" and "/pack-moves/" in request.path and not paused.is_set():
            first.send_signal(signal.SIGSTOP)
            paused.set()

    proxy = Proxy(c, after=pause)  # It only tells the moment, and only that command goes through it.
    set_flag(c, "--store", c.parts["store"]["url"])
    first = subprocess.Popen([BINARY, "pack-stores", "move", *urls, "--catalog", ",".join(c.info["catalog"]["endpoints"]), "--store", proxy.url],
                             env={"TURNTABLE_SECRET": c.info["secret"]})
    assert paused.wait(30)
    must(tool(c, "pack-stores", "move"))
    start(c)
    assert ids(c, "scans") == list(range(10))

    first.send_signal(signal.SIGKILL if os.environ.get("CONTROL") else signal.SIGCONT)
    status = first.wait(60)
    stop(c)
    checked = tool(c, "verify")
    expect(checked.returncode == 0, f"the first move has exited with {status}, and {checked.said.count('write ')} of ten acknowledged writes are in no store: {tool(c, 'restore', '--overwrite').said[:300]}")


main(case)
