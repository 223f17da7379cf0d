# needs: readers
"""docs/engines.md: "an overwrite gets 400 if any row that it replaces came over HTTP or from Kafka", so that rows which arrived since its read are not lost.
A job reads a depot's scans, adds 5,000 old ones from an archive, and overwrites that depot's part. Meanwhile the depot has written three new parcels.
Their weights happen to occur in the archive, so the node takes the commit for an upsert on `grams`. It lands, and the acknowledged parcels are gone."""
import random

import pyarrow
from _engines_common import arrow, attempt, pyiceberg
from harness import Cluster, expect, main


def case():
    c, losses = Cluster("--nodes 1"), []

    def play(seed):
        dice, name = random.Random(seed), f"scans{seed}"

        def scan(parcel, depot="leeds"):
            return {"parcel": parcel, "depot": depot, "grams": 10 * dice.randrange(1, 1000)}
        c.create(name, parcel="string", depot="string", grams="long")
        for row in scan("Y1", "york"), *(scan(f"P{n}") for n in range(10)):
            c.append(name, [row]).ok()
        read = pyiceberg(c).load_table(f"default.{name}").scan("depot = 'leeds'").to_arrow()
        for n in range(3):
            c.append(name, [scan(f"NEW{n}")]).ok()
        archive = arrow([scan(f"OLD{n}") for n in range(5000)])
        both = pyarrow.concat_tables([read, archive.cast(read.schema)])
        error = attempt(lambda: pyiceberg(c).load_table(f"default.{name}").overwrite(both, "depot = 'leeds'"))
        assert not error or "allow-over" in error, error
        if lost := {"NEW0", "NEW1", "NEW2"} - {row["parcel"] for row in c.rows(name)}:
            losses.append(sorted(lost))

    for seed in range(10):
        play(seed)
    expect(not losses, f"{len(losses)} of 10 overwrites landed without turntable.allow-overwrite, and lost acknowledged rows: {losses[:1]}")


main(case)
