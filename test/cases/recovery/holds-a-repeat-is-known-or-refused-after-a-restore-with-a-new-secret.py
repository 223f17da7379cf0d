"""A restore tells clients to send their last writes again. With the former secret, a repeat is a duplicate, and another body under its name is refused.
Without that and without a backup, nothing can tell the two apart. Then neither may land, nor be told that it is not written."""
import os
import shutil

from harness import Cluster, Reply, expect, main


def play(has_former_secret: bool) -> None:
    c = Cluster("--nodes 1")
    c.create("t")

    def send(row: int, sequence: int = 1) -> Reply:
        reply: Reply = c.append("t", [{"id": row}], headers={"Turntable-Producer": "desk", "Turntable-Sequence": str(sequence)})
        return reply

    def lose_the_catalog() -> None:
        c.new_token(f"depot-{os.urandom(4).hex()}", "read")  # Its answer waits for the settings log.
        c.down()
        shutil.rmtree(c.directory / "catalog-1")

    send(1).ok()
    lose_the_catalog()
    (c.directory / "secret").rename(c.directory / "former")
    (c.directory / "secret").write_text("0123456789abcdef" * 4)
    if has_former_secret:
        c.cli("restore", "--previous-secret-file", c.directory / "former").check_returncode()
    else:
        expect("both get 504" in c.cli("restore").stderr, "the restore does not say what becomes of repeats")
        c.cli("restore", "--accept-loss").check_returncode()
    for again in True, False:
        c.up()
        send(3, 2).ok()
        got = [(reply.status, reply.json().get("duplicate")) for reply in (send(1), send(2), send(3, 2), send(4, 2))]
        earlier = [(200, True), (422, None)] if has_former_secret else [(504, None)] * 2
        expect(got == [*earlier, (200, True), (422, None)], f"a repeat and another body, from before the restore and from after it, got {got}")
        expect([row["id"] for row in c.rows("t")] == [1, 3], "the table has other rows")
        lose_the_catalog()
        if again:
            c.cli("restore").check_returncode()


def case() -> None:
    play(has_former_secret=True)
    play(has_former_secret=False)


main(case)
