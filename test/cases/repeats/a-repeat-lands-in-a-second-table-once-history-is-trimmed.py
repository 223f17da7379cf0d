# takes: 50
"""B1, W3, W12: "A repeat lands in only one table, even if the table's name has passed to another" (docs/guarantees.md); one without a generation "is refused".
Once retention has trimmed a rename from a former table's history, the repeat lands again. No fault is needed. Short epochs only bring the trimming and erasure on.
(a) The former table was renamed twice. (b) The write's table is erased, and a table that had the name both before and after it has a lower number.
The controls do the same without retention."""
import concurrent.futures
import time

import harness
from harness import Cluster, expect, wait_until


def case():
    c = Cluster("--nodes 1", epoch_length="250ms", erase_within="30s")
    row = [{"id": 1, "at": "2000-01-01"}]
    create = lambda name: c.create(name, id="long", at="date")
    rename = lambda old, new: c.call("PATCH", f"/v1/tables/{old}", {"name": new}).ok()
    write = lambda name, number: c.append(name, row, headers={"Turntable-Producer": "depot", "Turntable-Sequence": str(number)})

    def age(name, expires):
        if not expires:
            return time.sleep(40)
        last = c.versions(name)[-1]["version"]
        c.call("PATCH", f"/v1/tables/{name}", {"retention": {"column": "at", "keep": "30s"}}).ok()
        assert wait_until(lambda: c.append(name, row).ok() and c.versions(name)[0]["version"] > last, 75, 0.5), "nothing was trimmed"

    def renamed_twice(name, expires):
        create(name), write(name, 1).ok(), rename(name, f"{name}_old"), create(name)
        age(f"{name}_old", expires)
        assert write(name, 1).status == 409
        rename(f"{name}_old", f"{name}_older")
        return write(name, 1)

    def returned(name, expires):
        create(name), write(name, 1).ok(), rename(name, f"{name}_old"), create(name), write(name, 2).ok()
        generation = c.call("GET", f"/v1/tables/{name}").headers["Turntable-Generation"]
        c.call("DELETE", f"/v1/tables/{name}").ok(), rename(f"{name}_old", name), time.sleep(2), rename(name, f"{name}_old"), create(name)
        age(f"{name}_old", expires)
        assert wait_until(lambda: c.append(name, row, key="probe", headers={"Turntable-Generation": generation}).status == 410, 30)
        return write(name, 2)

    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        a, a_control, b, b_control = pool.map(lambda one: one[0](*one[1:]), [(renamed_twice, "a", True), (renamed_twice, "aa", False), (returned, "b", True), (returned, "bb", False)])
    assert a_control.status == b_control.status == 409, (a_control, b_control)
    expect(a.status == b.status == 409, f"the repeats of landed writes got (a) {a.status} {a.text[:70]} and (b) {b.status} {b.text[:70]}")


harness.main(case)
