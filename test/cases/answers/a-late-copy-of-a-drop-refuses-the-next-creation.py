# needs: python
"""B5: clients never see a conflict. A client drops a table and creates it again, and an attempt of each call is held up. The drop's arrives
during the creation. It began before that, and the drop has long been answered, so it must not get the creation refused. The same holds for a rename."""
import concurrent.futures
import time

import turntable
from _clients_proxy import DelayingProxy
from harness import Cluster, expect, main

COLUMNS = {"id": "long"}


def case():
    c = Cluster("--nodes 1")
    link = DelayingProxy(c.url())
    db = turntable.Client(link.url, c.token, try_timeout=2, retry_for=120)
    for name, give_up in ("dropped", db.drop_table), ("renamed", lambda name: db.rename_table(name, "other")):
        db.create_table(name, COLUMNS)
        link.to_hold = 1
        give_up(name)
        late, link.held, link.to_hold = link.held, [], 100
        with concurrent.futures.ThreadPoolExecutor() as pool:
            creation = pool.submit(db.create_table, name, COLUMNS)
            while not link.held and not creation.done():
                time.sleep(0.01)
            link.held = late
            print("the late attempt got", link.deliver())
            expect(creation.exception() is None, f"the creation of {name} failed with {creation.exception()!r}")
        assert c.call("GET", f"/v1/tables/{name}").ok()


main(case)
