# needs: kafka
"""docs/kafka.md: Debezium keeps a keyed table equal to its source. A blocking snapshot is ahead of the stream, which then updates primary keys.
Each row must end with its own large value, although its old key has another row in the snapshot. A snapshot from before the update has no say."""
from _debezium_moves import essays_after, insert, move, snapshot
from _outside_records import start
from harness import expect, main


def case() -> None:
    c, _ = start()
    for name, log, wanted in [
        ("a move", [*snapshot(50, {1: "Bob", 2: "Ann"}), *move(10, 1, 2, "Ann"), insert(11, 1, "Bob")], {1: "Bob", 2: "Ann"}),
        ("two moves", [*snapshot(50, {1: "Bob", 3: "Ann"}), *move(10, 1, 2, "Ann"), *move(11, 2, 3, "Ann"), insert(12, 1, "Bob")], {1: "Bob", 3: "Ann"}),
        ("two moves around a snapshot's row", [*snapshot(50, {1: "Bob"}), *move(10, 1, 2, "Ann"), *snapshot(50, {3: "Ann"}), *move(11, 2, 3, "Ann"), insert(12, 1, "Bob")], {1: "Bob", 3: "Ann"}),
        ("a move during the snapshot", [*snapshot(5, {2: "Ann"}), *move(10, 1, 2, "Ann")], {2: "Ann"}),
        ("a move over a row whose truncate was skipped", [*snapshot(5, {2: "Cy"}), insert(9, 1, "Ann"), *move(10, 1, 2, "Ann")], {2: "Ann"}),
    ]:
        for together in False, True:
            got = essays_after(c, log, together)
            expect(got == wanted, f"after {name} the table has {got}, and Postgres has {wanted}")


main(case)
