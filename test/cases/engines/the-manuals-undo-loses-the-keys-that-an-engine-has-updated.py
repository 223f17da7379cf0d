# needs: readers
"""docs/tables.md, "Undoing writes in a keyed table": the recipe takes back what one writer has sent.

A bad job's UPDATE sets rows' times back by an hour. That brings a tombstone before each new row, and tombstones have no writer or arrival.
So the recipe took out the bad rows and kept their tombstones. The mended table then lacked those keys, with their good rows.
With CONTROL=1 the job sets the times forward."""
import copy

from _engines_common import duckdb
from _user_common import CONTROL, undo
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.cli("create", "parcels", "parcel:string:required", "at:timestamptz:required", "status:string", "--key", "parcel", "--newest-by", "at", "--provenance").check_returncode()
    good = c.append("parcels", [{"parcel": f"P{n}", "at": "2026-01-01T08:00:00Z", "status": "late" if n < 3 else "collected"} for n in range(5)]).ok().json()["version"]
    wanted = c.rows("parcels", "?columns=parcel,at,status")
    job = copy.copy(c)
    job.token = c.new_token("york", "admin")
    duckdb(job).execute(f"""UPDATE tt.default.parcels SET "at" = "at" {"+" if CONTROL else "-"} INTERVAL 1 HOUR WHERE status = 'late'""")
    assert len(c.rows("parcels", "?where=_turntable_writer.eq.york")) == 3 and len(c.rows("parcels")) == 5

    complaints = undo(c, good)
    got = sorted(c.rows("parcels", "?columns=parcel,at,status"), key=lambda row: row["parcel"])
    expect(got == wanted, f"the table had 5 parcels before and after the bad UPDATE, and now has {got}. The undo said {complaints!r}")


main(case)
