# needs: python
# takes: 60
"""docs/second-region.md: after a promotion, the Go and Python writers send again what they have kept, and each write is there once.

The mirror had been down for over 60 epochs, so the new cluster begins in an earlier epoch than the writers have heard of. They go by the highest,
and hold back keys as too old that this cluster has never seen, or still knows."""
import turntable
from _clients_resend import GoWriter
from _durability_parts import LONG, SHORT, add_part, ids
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1", epoch_length=SHORT)
    copy = add_part(c, "copy", "store", 9100)
    go, python = GoWriter(c), turntable.Client(c.url(), token=c.token).writer(keep=300)
    for table in "go", "python":
        c.create(table, k="long", id="long")

    def write(n: int) -> None:
        assert go.ask(f"go {n}") == "<nil> <nil>"
        python.append("python", {"k": 1, "id": n}).result()

    def epoch() -> int:
        return int(c.call("GET", "/v1/tables/go").ok().headers["Turntable-Epoch"])

    write(0)
    mirror_once(c, copy)
    write(1)
    later = epoch() + 70
    assert wait_until(lambda: epoch() > later, 120)
    write(2)
    lose_the_region(c)

    resend_from = fail_over(c, copy, epoch_length=LONG)["resend_from"]
    said = [go.ask(resend_from)]
    try:
        said.append(str(python.resend(resend_from)))
    except turntable.NotKept as error:
        said.append(str(error))
    got = [ids(c, table) for table in ("go", "python")]
    expect(got == [[0, 1, 2]] * 2 and said[0].endswith("<nil>") and said[1].startswith("Resent"), f"the tables have {got}, and the writers say {said}")


main(case)
