# fails: the creation failed with .*(overtaken|given up, taken or used)
# needs: python
"""B5: clients never see a conflict. A client brings a dropped table back under another name, and creates a new table under the old one.
An attempt of each call is held up. The undrop's arrives during the creation. The undrop has long been answered, so it must not get the creation refused.
The control is the same without that late attempt."""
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

    def failure_of_creation(name, arrives):
        db.create_table(name, COLUMNS)
        db.drop_table(name)
        link.to_hold = 1
        db.undrop_table(name, f"{name}_old")
        late, link.held, link.to_hold = link.held, [], 100
        with concurrent.futures.ThreadPoolExecutor() as pool:
            creation = pool.submit(db.create_table, name, COLUMNS)
            while not link.held and not creation.done():
                time.sleep(0.01)
            link.held = late if arrives else []
            print("the late attempts got", link.deliver())
            return creation.exception()

    assert failure_of_creation("control", arrives=False) is None
    failure = failure_of_creation("scans", arrives=True)
    expect(failure is None, f"the creation failed with {failure!r}")


main(case)
