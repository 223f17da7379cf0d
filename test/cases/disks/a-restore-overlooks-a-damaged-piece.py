"""docs/recovery.md: a restore mends what is damaged, or names it and gives it up. A long checkpoint puts its history and
names into pieces. If one is damaged, its run can't be made again, and writes that need it hang. The restore reads only manifests, and mends nothing."""
from _durability_parts import *
from harness import *


def send(c, first, count):
    body = [line for n in range(first, first + count) for line in ({"_turntable_write": {"table": "t", "key": f"k{n}"}}, {"id": n})]
    reply = c.call("POST", "/v1/writes", body)
    return reply.status == 200 and all(line["status"] == 200 for line in reply.lines())


def case():
    c, held, pieces = Cluster("--nodes 1", epoch_length="3s", memory=4 << 30), threading.Event(), []
    c.create("t", id="long")

    def before(request):
        if request.command == "PUT" and "/tables/" in request.path:
            if held.is_set():
                request.refuse(500)
            if "/history/" in request.path:
                pieces.append(request.path.removeprefix("/turntable/"))

    held.set()
    stop(c)
    Proxy(c, before)
    start(c)
    for first in range(0, 60_000, 2000):
        assert wait_until(lambda first=first: send(c, first, 2000), 60)
    held.clear()
    await_checkpoint(c, "t", 120)
    stop(c)
    put(c, pieces[-1], os.urandom(len(get(c, pieces[-1]))))
    in_time(tool(c, "verify").returncode, "that piece is of a checkpoint that was given up")
    must(tool(c, "backup", "now.backup"))
    must(restore_anyway(c, "now.backup", "--overwrite"))
    start(c)
    expect(c.cli("verify").returncode == 0, "after the restore, the table is still damaged")
    expect(wait_until(lambda: send(c, 60_000, 100), 30), "after the restore, new writes fail")
    expect(sorted(ids(c, "t")) == list(range(60_100)), "rows are lost or doubled")


main(case)
