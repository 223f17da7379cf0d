"""With --same-file all rows land once, however often the command runs, and a damaged note stops it (L4, L5, R19).

A load's notes have no checksum, and a node believes any that is still JSON. If one bit of the producer's name is flipped, on a store that gives no checksum,
the same command lands the new rows a second time and succeeds. The case damages one answer for each table, and tries each of the notes in turn.

With CONTROL=1 no bit is flipped."""
import itertools
import os
import re

import harness
from _core_damage import ForeignStore
from harness import Cluster, expect


def case():
    c = Cluster("--nodes 1")
    store, file = ForeignStore(c), c.directory / "scans.csv"

    def load(table, rows, *flags):
        file.write_text("id,val\n" + "".join(f"{id},a\n" for id in range(rows)))
        return c.cli("load", "--table", table, file, *flags)
    for n, nth in enumerate([1, 2, 3, 4, 5, 6] * 3):  # They are read side by side.
        table, reads, store.alter = f"scans_{n}", itertools.count(1), lambda _, body: body

        def alter(_, body, reads=reads, nth=nth):
            name = re.match(rb'{"producer":"load-[a-f]*[0-9]', body)
            if not name or next(reads) != nth or os.environ.get("CONTROL"):
                return body
            return body[:name.end() - 1] + bytes([body[name.end() - 1] ^ 1]) + body[name.end():]
        c.create(table)
        assert not load(table, 50).returncode and not load(table, 120, "--same-file").returncode
        store.alter = alter
        again = load(table, 120, "--same-file")
        expect(len(rows := c.rows(table)) == 120, f"after one damaged answer the load exits with {again.returncode}, and the file's 120 rows have become {len(rows)}")


harness.main(case)
