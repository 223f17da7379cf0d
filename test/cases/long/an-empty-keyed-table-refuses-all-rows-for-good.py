# fails: the empty table answers 400
"""docs/reference/tables.md: a table with too many keys takes writes again once deletes or retention have lowered the count.
A table with newest_by never holds over 600 rows, but its keys come and go. Their removals are remembered for ever, and count towards --max-keys, here 1,000.
So the empty table refuses every row, and nothing that its refusal advises can change that. The control has no newest_by."""
import os
import time

from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="500ms", erase_within="60s", max_keys=1000)
    columns = [{"name": name, "type": "long", "required": True} for name in ("parcel", "at")]
    c.call("PUT", "/v1/tables/open_parcels", {"columns": columns, "key": ["parcel"], **({} if os.environ.get("CONTROL") else {"newest_by": "at"})}).ok()
    for first in (0, 600):
        c.append("open_parcels", [{"parcel": n, "at": 1} for n in range(first, first + 600)]).ok()
        c.append("open_parcels", [{"parcel": n, "at": 2, "_turntable_deleted": True} for n in range(first, first + 600)]).ok()
        time.sleep(8)
    assert c.rows("open_parcels") == []
    c.call("DELETE", "/v1/tables/open_parcels/rows?where=parcel.ge.0").ok()

    def write():
        return c.append("open_parcels", [{"parcel": 5000, "at": 3}])

    wait_until(lambda: write().status == 200, 70, 2)  # longer than --erase-within
    reply = write()
    futile = reply.status != 200 and "until it has fewer" in reply.text
    expect(not futile, f"70 s after a delete of everything, the empty table answers {reply.status}: {reply.text[reply.text.find('the table'):].partition(chr(34))[0]}")


main(case)
