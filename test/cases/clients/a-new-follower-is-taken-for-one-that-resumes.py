# needs: python
"""docs/reading.md: a follower "gets the rows that a plain read would return". docs/reference/clients.md: without the generation, an `after` of 0 is "a new start".
A follower that only says which table it means (Go's Query.Generation, or `read --follow --generation` without --after) is now resumed from version 0.
So it gets rows that were deleted before it began, and once any row is erased it fails for ever. So does Python's follow(after=0) of a keyed table,
without a generation. With 143dcc3b both got the table's rows.

The controls leave the generation and the 0 out."""
import turntable
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="100ms", erase_within="12s")
    db = turntable.Client(c.url(), c.token)
    for table, key in ("scans", ()), ("parcels", "id"):
        db.create_table(table, {"id": "long"}, key=key)
        db.append(table, [{"id": 1}, {"id": 2}])
        db.delete(table, where=["id.eq.1"])

    def command(*flags):
        done = c.cli("read", "scans", "--follow", "--limit", "1", "--format", "ndjson", *flags)
        return (done.stdout + done.stderr).strip()

    def python(**options):
        try:
            return next(db.follow("parcels", **options))
        except turntable.Refused as refusal:
            return refusal.code

    pinned = "--generation", db.generation("scans")
    print("before the erasure:", command(*pinned))
    assert wait_until(lambda: all(c.call("GET", f"/v1/tables/{table}/rows?version=1").status == 410 for table in ("scans", "parcels")), 60)
    wanted = ['{"id":2}', {"id": 2}]
    assert [command(), python()] == wanted, command()
    got = [command(*pinned), python(after=0)]
    expect(got == wanted, f"followers that have yet to begin can never begin: {got}")


main(case)
