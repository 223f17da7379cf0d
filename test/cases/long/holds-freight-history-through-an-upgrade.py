# needs: kafka
# seconds: 700
# takes: 170
"""The freight history while 4b71e2c3 is upgraded part by part, as docs/operating.md says. One node goes back once, and faults come between the steps.
Depots' tokens and managed topics join in after finish-upgrade. It needs test/upgrade/build-release. parts/_freight_run.py explains SEED and the other variables."""
import time

import harness
from _freight_run import Run, main
from _known_builds import THIS, build, restart
from _mixed_clients import Client, now
from _mixed_faults import Faults
from harness import wait_until

OLD = build("4b71e2c3")


def history(run: Run) -> str:
    c, faults = run.cluster, Faults(Client(run, "faults"))
    first, second, *others = c.nodes
    run.start_clients(run.seconds)

    def replace(part: str, binary: str) -> None:
        run.verdict("upgrade-stalls", restart(c, part, binary), part)
        faults.client.note("fault", kind="upgrade" if binary == THIS else "put back")

    time.sleep(5)
    for node, binary in [(first, THIS), (second, THIS), (first, OLD), *((node, THIS) for node in [*others, first])]:
        replace(node, binary)
        time.sleep(1)
        end = faults.begin(faults.random.choice(["kill", "pause", "isolate", "cut from peers"]), faults.victims(alone=True))
        time.sleep(faults.random.choice([0.3, 1.5]))
        end(now())
        run.verdict("not-ready-again", c.await_ready())
    for part in faults.stores + faults.members:
        replace(part, THIS)
    harness.BINARY = THIS
    run.verdict("upgrade-not-finished", wait_until(lambda: not c.cli("finish-upgrade").returncode, 30, 1))
    run.use_format_7()
    time.sleep(10)
    faults.play(run.until - 3)
    return run.finish()


main(history, 120)
