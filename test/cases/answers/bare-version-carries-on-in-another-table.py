# fails: had the rows 1 to 4, but asking again gave
""""When you save a version to carry on from, save the table's generation too ... A node insists on the generation while a former table of
that name has not been erased". "A client of your own can resume in the same way, or simply ask any node again with `version=`" (docs/reading.md).

A read of version 2 breaks after its first rows, and the table is rotated. Asked again with `version=2`, with or without `from_row`,
a node answers 200 with rows of the table that has taken the name. It insists on the generation only for `after`. No part fails."""
from harness import Cluster, expect, main

IDS = {"Turntable-Row-Ids": "true"}


def fill(cluster, first):
    cluster.create("scans")
    return [cluster.append("scans", [{"id": id}, {"id": id + 1}]).ok().json()["version"] for id in (first, first + 2)][-1]


def ask_again(cluster, version):
    replies = {query: cluster.call("GET", f"/v1/tables/scans/rows?{query}", headers=IDS) for query in (f"version={version}", f"version={version}&from_row=2")}
    return {query: [row["id"] for row in reply.lines()] for query, reply in replies.items() if reply.status == 200}


def case():
    cluster = Cluster("--nodes 1")
    version = fill(cluster, 1)
    assert list(ask_again(cluster, version).values()) == [[1, 2, 3, 4], [3, 4]]

    cluster.call("PATCH", "/v1/tables/scans", {"name": "scans_monday"}).ok()
    fill(cluster, 101)
    assert cluster.call("GET", "/v1/tables/scans/rows?after=1").status == 409
    wrong = {query: ids for query, ids in ask_again(cluster, version).items() if max(ids) > 100}
    expect(not wrong, f"version {version} had the rows 1 to 4, but asking again gave {wrong}")


main(case)
