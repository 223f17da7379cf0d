"""docs/writing.md: send rejects again "once the table fits them". In a keyed table without `newest_by`, the old record then replaces its key's
later, acknowledged row, and the command reports success. The command may leave that record out, or refuse.
The control, which is played first, has `newest_by`."""
from _copies import keyed
from harness import Cluster, expect, main


def resent(c, table, flags=""):
    keyed(c, table, "at:long:required", "state:string", flags=flags)
    assert c.call("POST", f"/v1/tables/{table}/rows?bad_rows=divert", [{"id": 1, "at": 1, "state": "collected", "volts": 3}]).ok().json()["rejected"] == 1
    c.append(table, [{"id": 1, "at": 2, "state": "delivered"}]).ok()
    assert c.cli("add-column", table, "volts:long").returncode == 0
    done = c.cli("rejects", table, "--resend")
    print(done.stdout, done.stderr)
    return " ".join(row["state"] for row in c.rows(table)), done.returncode


def case():
    c = Cluster("--nodes 1")
    assert resent(c, "control", "--newest-by at")[0] == "delivered"
    state, status = resent(c, "parcels")
    expect(state == "delivered", f"the parcel is {state!r} again, and `rejects --resend` exited with {status}")
    assert c.cli("rejects", "parcels", "--resend", "--replace-later").returncode == 0 and c.rows("parcels")[0]["state"] == "collected"


main(case)
