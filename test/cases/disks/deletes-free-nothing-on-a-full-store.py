# takes: 43
"""docs/tables.md: deleted values are erased within --erase-within, and docs/reference/stores.md: a full store "still reads and deletes".
One table fills the bundled store. Its rows are deleted, and another table must take writes again. Short epochs only compress time."""
from _durability_parts import *
from harness import *


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=600m", "disk", directory / "store"], check=True)
    c = Cluster("--nodes 1", directory=directory, epoch_length="200ms", erase_within="24s")
    c.create("big"), c.create("other")
    write(c, "big", *range(16), pad=4_000_000)
    await_checkpoint(c, "big")
    time.sleep(20)  # for all garbage to go

    def fill():
        with open(directory / "store/log-of-something-else", "ab") as f:
            f.write(bytes(max(shutil.disk_usage(directory / "store").free - (255 << 20), 0)))
        time.sleep(3)
        return c.append("other", [{"id": 0}]).status != 200
    assert wait_until(fill, 30)
    delete = lambda: c.call("DELETE", "/v1/tables/big/rows?where=id.ge.1", headers={"Idempotency-Key": "room"})
    expect(wait_until(lambda: delete().status == 200, 20, 1), f"the delete gets {delete().text[:250]}")
    expect(wait_until(lambda: c.append("other", [{"id": 1}]).status == 200, 72, 1), "72 s after the delete (three times --erase-within), writes are still refused")
    expect(ids(c, "big") == [0], "the row that was not deleted is gone")


main(case)
