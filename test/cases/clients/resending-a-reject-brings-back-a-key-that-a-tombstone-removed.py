# needs: kafka
"""W21 and Y5. `rejects --resend` refuses a keyed table without newest_by, since a reject "would undo any later write, removal or delete of its key".
With newest_by it asks nothing. But a Kafka tombstone has no newest_by of its own: it takes the greatest among its key's rows, and a reject is no row.
So a record that its producer has since removed comes back when its reject is sent again.

It holds if the key stays away, or if the command refuses. With CONTROL=1 the record fits the table at once."""
import json
import os

from _copies import keyed, produce
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    keyed(c, "customers", "at:long:required", *(["phone:string"] if os.environ.get("CONTROL") else []), flags="--newest-by at")
    c.cli("topic", "set", "customers", "customers", "--keys", "text").check_returncode()
    for value in {"id": 1, "at": 10}, {"id": 1, "at": 20, "phone": "0113"}, None:
        assert produce(c, "customers", ("1", value and json.dumps(value)))
    assert not c.rows("customers") and c.cli("add-column", "customers", "phone:string").returncode == 0
    done = c.cli("rejects", "customers", "--resend")
    expect(not c.rows("customers"), f"the key's last record was a tombstone, but the table has {c.rows('customers')}. The command said: {done.stdout}{done.stderr}")


main(case)
