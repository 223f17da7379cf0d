"""P43: retention never removes a row that is younger than `keep`. A short rule is set, with a Turntable-Generation, and then lengthened. The catalog is moved, which loses nothing.
The restore forgot how often the rule had changed, so a late repeat of the first request fitted again, brought the short rule back, and cost rows."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--nodes 1", epoch_length="500ms")
    c.create("scans", id="long", at="timestamptz")
    state = lambda: {"Turntable-Generation": c.call("GET", "/v1/tables/scans").ok().headers["Turntable-Generation"]}
    keep = lambda time, headers: c.call("PATCH", "/v1/tables/scans", {"retention": {"column": "at", "keep": time}}, headers=headers)
    first = state()
    keep("1h", first).ok()
    keep("30d", state()).ok()
    c.append("scans", [{"id": 1}]).ok()
    await_checkpoint(c, "scans")
    assert keep("1h", first).status == 409
    stop(c)
    must(tool(c, "backup", "b"))
    lose_catalog(c)
    must(tool(c, "restore", "b", "--keep-retention"))
    start(c)
    late = keep("1h", first)
    expect(late.status == 409, f"the late request got {late.status} {late.text}")
    keep("60d", state()).ok()


main(case)
