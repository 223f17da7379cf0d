# fails: row 2 was for the second table, but the two have
""""Any line whose first field is `_turntable_write` begins a write", and "The answer has one line for each write" (docs/reference/clients.md).

A request to /v1/writes has a write for `scans` and one for `vans`. The second's line has an escape in that field's name, or follows a byte order
mark, as when two files are joined. The node takes it for a row. With `unknown=ignore` or `bad_rows=divert` it then answers with a single 200,
and the rows for `vans` are in `scans`. No part fails."""
from harness import Cluster, expect, main


def send(cluster, n, query, start):
    scans, vans = f"scans_{n}", f"vans_{n}"
    cluster.create(scans), cluster.create(vans)
    body = f'{{"_turntable_write": {{"table": "{scans}"}}}}\n{{"id": 1}}\n{start}: {{"table": "{vans}"}}}}\n{{"id": 2}}\n'
    cluster.call("POST", f"/v1/writes?{query}", body, headers={"Content-Type": "application/x-ndjson"})
    return [[row["id"] for row in cluster.rows(table)] for table in (scans, vans)]


def case():
    cluster = Cluster("--nodes 1")
    assert send(cluster, 0, "unknown=ignore", '{"_turntable_write"') == [[1], [2]]
    tries = [(query, start) for query in ("unknown=ignore", "bad_rows=divert") for start in ('{"\\u005fturntable_write"', '\ufeff{"_turntable_write"')]
    wrong = {how: ids for n, how in enumerate(tries, 1) if 2 in (ids := send(cluster, n, *how))[0]}
    expect(not wrong, f"row 2 was for the second table, but the two have {wrong}")


main(case)
