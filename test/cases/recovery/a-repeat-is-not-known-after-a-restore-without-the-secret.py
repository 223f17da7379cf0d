# fails: the repeat got 504
"""A restore tells clients to send their last writes again. That must work from the store alone, without a backup or the former secret:
a repeat is a duplicate, and another body under its name is refused. But digests are under a key of the cluster's, so both get 504."""
import shutil

from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("t")

    def send(row):
        return c.append("t", [{"id": row}], headers={"Turntable-Producer": "desk", "Turntable-Sequence": "1"})

    send(1).ok()
    c.down()
    shutil.rmtree(c.directory / "catalog-1")
    (c.directory / "secret").write_text("0123456789abcdef" * 4)
    c.restore().check_returncode()
    c.up()
    repeat, other = send(1), send(2)
    expect([row["id"] for row in c.rows("t")] == [1], "the table has other rows")
    expect(other.status in (422, 504), f"another body got {other.status} {other.text}")
    expect(repeat.status == 200 and repeat.json()["duplicate"], f"the repeat got {repeat.status} {repeat.text}")
    expect(other.status == 422, f"another body got {other.status} {other.text}")


main(case)
