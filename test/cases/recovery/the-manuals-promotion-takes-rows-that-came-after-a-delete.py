# needs: python
"""docs/second-region.md: once its steps are done, each table is as the first region had it.

The lost seconds have two senders' writes, a Kafka producer's records, alterations, a new table and deletes. Matching rows come both before and after
each delete. The operator follows the page's steps, which this checks by their words."""
import contextlib
import json
import pathlib
import re
from collections.abc import Callable

import turntable
from _copies import keyed
from _durability_parts import add_part
from _ingest_kafka import Connection, batch
from _regions import cli, fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

STEPS = ["Promote the copy", "Start the nodes", "Revoke again", "send their writes again", "one at a time", "let new writes in"]
TABLES = "scans", "latest", "events", "returns"


def case() -> None:
    steps = re.findall(r"(?m)^\d+\. .*", pathlib.Path("docs/second-region.md").read_text())
    places = [next((i for i, step in enumerate(steps) if words in step), None) for words in STEPS]
    expect(None not in places and places == sorted(set(places)), f"the page has other steps: {dict(zip(STEPS, places, strict=True))}")

    c = Cluster("--nodes 2")
    copy, db = add_part(c, "copy", "store", 9100), turntable.Client([c.url(0), c.url(1)], c.token)
    db.create_table("scans", {"id": "long", "depot": "string", "km": "float"})
    db.create_table("events", {"id": "long", "depot": "string"})
    keyed(c, "latest", "state:string")
    writers = [db.writer(keep=300) for _ in range(2)]
    # Each lost change, as the operator repeats it, and the Kafka records that came before it. The last has only records.
    changes: list[tuple[Callable[[], object], list[dict]]] = []
    records: list[dict] = []

    def write(sender: int, table: str, **row: object) -> None:
        writers[sender].append(table, row).result()

    def produce(*rows: dict) -> None:
        link = Connection(c)
        producer = link.new_id()
        for sequence, row in enumerate(rows):
            expect(link.deliver("events", batch([row], producer, 0, sequence)) == 0, f"Kafka refuses {row}")

    def record(**row: object) -> None:
        produce(row)
        records.append(row)

    def change(again: Callable[[], object], made: bool = False) -> None:
        if not made:
            again()
        changes.append((again, records.copy()))
        records.clear()

    def delete(table: str, where: str) -> None:
        receipt = db.delete(table, [where])
        change(lambda: db.delete(table, [where], generation=receipt.resend), made=True)

    def contents() -> dict[str, list[dict]]:
        return {table: sorted(c.rows(table), key=lambda row: row["id"]) for table in TABLES}

    write(0, "scans", id=1, depot="york", km=0.5)
    write(0, "latest", id=1, state="copied")
    produce({"id": 1, "depot": "york"})
    mirror_once(c, copy)

    write(1, "scans", id=2, depot="york", km=1.5)
    write(1, "latest", id=2, state="to be deleted")
    record(id=2, depot="york")
    delete("scans", "depot.eq.york")
    delete("latest", "id.in.[1,2]")
    change(lambda: db.delete("events", ["depot.eq.york"]))  # Kafka's records have no receipts, so this is repeated as a new one.
    write(0, "scans", id=3, depot="york", km=2.5)
    write(0, "latest", id=1, state="back")
    record(id=3, depot="york")
    change(lambda: db.widen_column("scans", "km", "double"))
    write(1, "scans", id=4, depot="hull", km=1234567.891)
    change(lambda: db.rename_column("scans", "depot", "site"))
    change(lambda: db.add_column("events", "van", "string"))
    change(lambda: db.create_table("returns", {"id": "long"}))
    write(0, "returns", id=1)
    write(0, "scans", id=5, site="leeds")
    command = "delete", "scans", "--where", "site=leeds", "--yes", "--json"
    printed = json.loads(cli(c, *command))
    change(lambda: cli(c, *command, "--resend", printed["resend"]), made=True)
    write(1, "scans", id=6, site="leeds")
    record(id=4, depot="hull", van="V1")
    change(lambda: None)
    before = contents()
    assert [[row["id"] for row in before[table]] for table in TABLES] == [[3, 4, 6], [1], [3, 4], [1]], before
    lose_the_region(c)

    since = fail_over(c, copy)["resend_from"]
    for wrong in "depot.eq.york", "_turntable_version.gt.0":  # Neither has the columns of that receipt.
        with contextlib.suppress(turntable.Refused):
            expect(not db.delete("scans", [wrong], generation=printed["resend"]), f"a delete by {wrong} lands with another's receipt")
    for repeat, earlier in changes:
        for writer in writers:
            with contextlib.suppress(turntable.Refused):
                writer.resend(since)
        produce(*earlier)
        repeat()
    expect(all(writer.resend(since).landed == 0 for writer in writers), "some writes were still missing")
    expect(contents() == before, f"the first region had {before}, and the second has {contents()}")


main(case)
