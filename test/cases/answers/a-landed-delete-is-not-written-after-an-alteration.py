""""A repeat under the same Idempotency-Key gets the first answer" (docs/reference/api.md). Send the generation "with any delete that you
may repeat" (docs/reference/tables.md). After 409 `table_altered`, "no attempt with that generation has landed or ever will, so you can send
it again with the present one" (docs/reference/clients.md, of named writes; a delete is "acknowledged on the same terms as a write").

A delete lands, and the table is altered or rotated. Its repeat gets 409 `table_altered` with `not_written`, where a write's repeat is a
duplicate. No part fails."""
from harness import Cluster, expect, main


def rotate(cluster, table):
    cluster.call("PATCH", f"/v1/tables/{table}", {"name": f"{table}_monday"}).ok()
    cluster.create(table)
    cluster.append(table, [{"id": 1}]).ok()


CHANGES = {
    "unchanged": lambda cluster, table: None,
    "column_renamed": lambda cluster, table: cluster.call("PATCH", f"/v1/tables/{table}/columns/val", {"name": "note"}).ok(),
    "column_dropped": lambda cluster, table: cluster.call("DELETE", f"/v1/tables/{table}/columns/val").ok(),
    "rotated": rotate,
}


def generation(cluster, table):
    return {"Turntable-Generation": cluster.call("GET", f"/v1/tables/{table}").ok().headers["Turntable-Generation"]}


def delete(cluster, table, meant):
    return cluster.call("DELETE", f"/v1/tables/{table}/rows?where=id.eq.1", headers={"Idempotency-Key": "forget-1", **meant})


def case():
    cluster = Cluster("--nodes 1")
    wrong = {}
    for table, change in CHANGES.items():
        cluster.create(table)
        meant = generation(cluster, table)
        cluster.append(table, [{"id": 1}, {"id": 2}], key="load", headers=meant).ok()
        first = delete(cluster, table, meant).ok().json()
        assert first["rows"] == 1
        change(cluster, table)
        assert cluster.append(table, [{"id": 1}, {"id": 2}], key="load", headers=meant).ok().json()["duplicate"]
        again = delete(cluster, table, meant)
        if again.status == 200:
            assert (again.json()["version"], again.json()["rows"], again.json()["duplicate"]) == (first["version"], 1, True)
            continue
        assert table != "unchanged", again.text
        wrong[table] = f"{again.status} {again.json()['code']} {again.json().get('outcome')}"
    expect(not wrong, f"the delete had landed, but its repeat got {wrong}")


main(case)
