# needs: kafka
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. A blocking snapshot is ahead of the stream, in which two rows then swap their keys.
The stream deletes both of the snapshot's rows before it creates them again, so their large values are swapped twice. The control has the snapshot first."""
from _debezium_moves import essays_after, move, snapshot
from _outside_records import start
from harness import expect, main


def case() -> None:
    c, _ = start()
    swap, wanted = [*move(10, 1, 3, "Ann"), *move(11, 2, 1, "Bob"), *move(12, 3, 2, "Ann")], {1: "Bob", 2: "Ann"}
    assert essays_after(c, [*snapshot(5, {1: "Ann", 2: "Bob"}), *swap]) == wanted
    got = essays_after(c, [*snapshot(50, wanted), *swap])
    expect(got == wanted, f"the table has {got}, and Postgres has {wanted}")


main(case)
