"""For the cases in which another table takes a table's name."""


def generation(cluster, table):
    return {"Turntable-Generation": cluster.call("GET", f"/v1/tables/{table}").ok().headers["Turntable-Generation"]}


def replace(cluster, table):
    cluster.call("DELETE", f"/v1/tables/{table}", headers=generation(cluster, table)).ok()
    cluster.create(table)


def asks_for_the_generation(reply):
    return reply.status == 409 and reply.json()["code"] == "table_altered" and "Turntable-Generation" in reply.text
