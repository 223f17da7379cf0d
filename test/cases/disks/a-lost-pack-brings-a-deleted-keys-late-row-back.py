"""docs/reference/tables.md: damage fails a read of changes unless it has `partial=true`. A key's winner is deleted, and its pack is then lost.
The changes after the winner have the late row that it had beaten. Then another key's version is given up, which can have no tombstones, so readers of changes must get 410."""
from _durability_parts import keys, lose, start, stop
from _keyed_common import create_keyed, delete
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    create_keyed(c, "t")
    first = c.append("t", [{"id": 1, "at": 10}, {"id": 2, "at": 10}]).ok().json()["version"]
    packs = keys(c, "packs/")
    c.append("t", [{"id": 1, "at": 5}]).ok()
    assert delete(c, "t", "id.eq.1")["rows"] == 1
    superseded = c.append("t", [{"id": 3, "at": 1}]).ok().json()["version"]
    c.append("t", [{"id": 3, "at": 2}]).ok()
    sound = c.rows("t", f"?after={first}")
    assert {"id": 1, "at": 5} not in sound, "the control"
    stop(c)
    for key in packs:
        lose(c, key)
    start(c)
    assert c.call("GET", "/v1/tables/t/rows").status != 200, "nothing was lost"
    reply = c.call("GET", f"/v1/tables/t/rows?after={first}")
    expect(reply.status != 200 or reply.lines() == sound, f"beside a lost pack, the changes have a row of a deleted key: {reply.text}")
    expect(c.rows("t", f"?after={first}&partial=true")[-3:] == sound, "partial=true does not rescue the changes")

    c.call("DELETE", f"/v1/tables/t/rows?where=_turntable_version.eq.{superseded}&remove_keys=true").ok()
    before = c.versions("t")[-1]["version"]
    c.call("DELETE", f"/v1/tables/t/rows?where=_turntable_version.eq.{first}&remove_keys=true").ok()
    reply = c.call("GET", f"/v1/tables/t/rows?after={before}")
    expect(reply.status == 410, f"the key 2 has been given up, and a reader of changes gets {reply.status} {reply.text}")
    kept = c.rows("t", f"?after={superseded}&partial=true&where=id.eq.3")
    expect(kept == [{"id": 3, "at": 2}], f"beside the lost pack, a delete of a superseded row has left its key the changes {kept}")


main(case)
