# needs: readers
"""docs/engines.md: PyIceberg's `upsert` of depots' rows lands once the table allows overwrites.
A job upserts parcels per depot and day: it corrects three days that came over HTTP, and adds later days. No one else writes, and there is no fault.
A node that guessed which commits are upserts answered 400 however often it was run."""
import random

from _engines_common import allow_overwrites, arrow, attempt, pyiceberg
from harness import Cluster, expect, main


def case():
    c, refused = Cluster("--nodes 1"), []

    def play(seed):
        dice, name = random.Random(seed), f"daily{seed}"

        def counts(day, corrects=None):
            return [{"depot": f"D{d}", "day": day, "parcels": corrects[d]["parcels"] + dice.choice([-1, 1]) if corrects else dice.randrange(10, 30)}
                    for d in range(8)]
        c.create(name, depot="string", day="long", parcels="long")
        allow_overwrites(c, name)
        days = [counts(day) for day in range(10)]
        for rows in days:
            c.append(name, rows).ok()
        new = [row for day in range(7, 40) for row in counts(day, days[day] if day < 10 else None)]
        upsert = lambda: pyiceberg(c).load_table(f"default.{name}").upsert(arrow(new), join_cols=["depot", "day"])
        if error := attempt(upsert) and attempt(upsert):
            refused.append(error)
        else:
            order = lambda row: (row["day"], row["depot"])
            expect(sorted(c.rows(name), key=order) == sorted(sum(days[:7], new), key=order), "the upsert left other rows")

    for seed in range(10):
        play(seed)
    expect(not refused, f"{len(refused)} of 10 plain upserts were refused, twice each: {refused[:1]}")


main(case)
