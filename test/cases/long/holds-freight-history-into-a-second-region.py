# needs: kafka
# seconds: 700
# takes: 220
"""The freight history beside a mirror, which dies under load and is then promoted as docs/second-region.md says. Writers send again from resend_from, and the history
goes on there. The first region is read before it goes, so that its record can be judged too. parts/_freight_run.py explains SEED and the other variables."""
import math
import time

import _freight_clients as clients
from _durability_parts import add_part, tool
from _freight_judge import Event, name_in
from _freight_model import TABLES
from _freight_run import Run, main
from _mixed_clients import Client, now
from _mixed_faults import Faults
from _regions import (
    add_mirror,
    await_copy_of,
    lose_the_region,
    move_nodes,
    promote,
    seconds,
)


def harm(faults: Faults, until: float, *more: str) -> None:
    """Faults of nodes, and kills and pauses of these other parts."""
    while now() < until:
        end = faults.begin(faults.random.choice(["kill", "kill", "drain", "pause", "cut from peers", "mute", "crash loop", "kill most"]), faults.victims(alone=True))
        mends = [faults.random.choice([faults.killed, faults.paused])([part]) for part in more if faults.client.chance(0.4)]
        time.sleep(faults.random.choice([0.3, 1.2, 2.5]))
        for mend in mends:
            mend()
        end(now())
        time.sleep(faults.random.choice([1, 3]))


def what_stands(first: list[Event], ends: dict[str, int], resend_from: float) -> list[Event]:
    """What clients were told in the first region still holds if it was before resend_from, or if the copy has that version."""
    standing = []
    for e in first:
        if e["op"] == "attempt" and e["status"] == 200 and e["end"] >= resend_from and e["answer"]["version"] > ends[e["table"]]:
            standing.append(e | {"status": 0})
        elif e["op"] == "history":
            standing.append(e | {"op": "copied", "versions": e["versions"][:ends[e["table"]]]})
        elif e["op"] in ("send", "attempt", "record", "purge", "metrics") or e["op"] in ("produced", "purged") and e["end"] < resend_from:
            standing.append(e)
    # The group may have committed any record that the copy has.
    return standing + [e | {"op": "consumed before"} for e in first if e["op"] == "consumed"]


def history(run: Run) -> str:
    c, faults = run.cluster, Faults(Client(run, "faults"))
    copy = add_part(c, "copy", "store", 9100)
    add_mirror(c, "mirror", copy, "--interval", "500ms")
    run.use_format_7()
    await_copy_of(c, time.time())
    run.start_clients(run.seconds / 2)
    harm(faults, run.until - 8, "mirror")
    time.sleep(max(run.until - 3 - now(), 0))
    c.kill("mirror")
    run.last_look()
    first = run.events()
    in_the_first = run.judge(first, whole=False)

    lose_the_region(c)
    for file in run.folder.iterdir():
        file.write_text("")
    resend_from = seconds(promote(c, copy)["resend_from"])
    move_nodes(c, copy)
    ends = {table: max((v["version"] for v in c.versions(table) if v["kind"] in ("append", "delete")), default=0) for table in TABLES}
    acknowledged = {(e["table"], e["name"]): e["end"] for e in sorted(first, key=lambda e: -e.get("end", 0)) if e["op"] == "attempt" and e["status"] == 200}
    again = [e for e in first if e["op"] == "send" and "rows" in e and acknowledged.get((e["table"], e["name"]), -math.inf) >= resend_from]
    kept = {(table, name_in(write)) for table in TABLES for v in c.versions(table) for write in v["writes"]}
    run.until = now() + 30
    clients.resend(run.operator, again)
    run.start_clients(run.seconds / 2)
    harm(faults, run.until - 3)
    run.last_look()
    run.verdict("verify-fails", not (verified := tool(c, "verify", catalog=c.parts["spare"]["url"], store=copy)).returncode, verified.said)
    c.kill(*c.parts)
    lost = {(e["table"], e["name"]) for e in again} - kept
    return f"{len(lost)} of {len(again)} resent writes had been lost. In the second region {run.judge(what_stands(first, ends, resend_from) + run.events())}. In the first {in_the_first}"


main(history, 100)
