"""A read with `after` leaves out the rows that a deleted key had got. With `partial=true` it may lack rows, but must not bring a deleted key's back.
A key's winner is deleted, and its pack is then lost. The changes after the winner have the late row that it had beaten, another key's row, and the key's next row."""
from _durability_parts import keys, lose, start, stop
from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    create_keyed(c, "t")
    first = c.append("t", [{"id": 1, "at": 10}]).ok().json()["version"]
    packs = keys(c, "packs/")
    c.append("t", [{"id": 1, "at": 5}, {"id": 2, "at": 5}]).ok()
    assert delete(c, "t", "id.eq.1")["rows"] == 1
    c.append("t", [{"id": 1, "at": -1}]).ok()
    sound = c.rows("t", f"?after={first}")
    assert [(row["id"], row["at"]) for row in sound] == [(2, 5), (1, None), (1, -1)], sound
    stop(c)
    for key in packs:
        lose(c, key)
    start(c)
    assert c.call("GET", f"/v1/tables/t/rows?after={first}").status != 200, "nothing was lost"
    rescued = c.rows("t", f"?after={first}&partial=true")
    expect(rescued == sound, f"beside a lost pack, the changes are {rescued}, and not {sound}")


main(case)
