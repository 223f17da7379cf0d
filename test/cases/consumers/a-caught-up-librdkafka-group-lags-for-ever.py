# needs: kafka
"""docs/reference/kafka.md: "A partition's lag is its number of rows from the committed offset on", and is an estimate only "if the group is far behind".
A keyed table has 200 vans, of which three are on the road. A librdkafka group with default commits reads every record, and is then shown as
tens of thousands of rows behind. That grows with each further write. With CONTROL=few the vans write under 65,536 rows."""
import os

from _kafka_clients import consumer, take
from harness import Cluster, expect, main, wait_until


def case():
    c = Cluster("--nodes 1")
    c.call("PUT", "/v1/tables/vans", {"columns": [{"name": "id", "type": "long", "required": True}], "key": ["id"]}).ok()
    c.append("vans", [{"id": n} for n in range(200)]).ok()
    member = consumer(c, enable_auto_commit=True, auto_offset_reset="earliest")
    member.subscribe(["vans"])
    assert len(take(member, 200, 30)[0]) == 200

    def lag():
        assert take(member, 1, 0.5) == ([], [])
        return c.call("GET", "/v1/consumers").ok().json()["groups"][0]["lag_rows"]

    lags, writes = [], 20 if os.environ.get("CONTROL") else 70
    for _ in range(2):
        for _ in range(writes):
            c.append("vans", [{"id": n % 3} for n in range(1000)]).ok()
        assert len(take(member, writes * 1000, 60)[0]) == writes * 1000
        wait_until(lambda: lag() == 0, 60)
        lags.append(lag())
    expect(lags == [0, 0], f"with every record read and committed, the group's lag is {lags[0]} rows, and after as many writes again {lags[1]}")


main(case)
