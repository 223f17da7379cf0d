"""A heading's `producer` and `series` "mean what the headers do" (docs/reference/clients.md). Both headers together name the write P:S/N. In a bundle, even its repeat gets 400."""
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    c.append("scans", '{"id":1}\n', headers={"Turntable-Producer": "depot", "Turntable-Series": "job", "Turntable-Sequence": "1"}).ok()
    line, = c.call("POST", "/v1/writes", '{"_turntable_write":{"table":"scans","producer":"depot","series":"job","sequence":1}}\n{"id":1}\n', headers={"Content-Type": "application/x-ndjson"}).ok().lines()
    expect(line.get("duplicate"), f"the repeat got {line}")


main(case)
