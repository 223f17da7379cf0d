# needs: python
# takes: 35
"""docs/second-region.md: the Go and Python writers keep what was acknowledged, and after a promotion send it again so that each write is there once, and in order.

The mirror stops half-way. After that, a table is altered and another is made, which the operator makes again in the second region."""
import turntable
from _clients_resend import GoWriter
from _durability_parts import add_part, ids
from _regions import fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

COLUMNS = [{"name": "k", "type": "long", "required": True}, {"name": "id", "type": "long"}]


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    go = GoWriter(c)
    python = turntable.Client(c.url(), token=c.token).writer(keep=300)

    def create(table: str, **more: object) -> None:
        for language in "go", "python":
            c.call("PUT", f"/v1/tables/{language}_{table}", {"columns": COLUMNS, **more}).ok()

    def write(tables: list[str], numbers: range) -> None:
        for n in numbers:
            for table in tables:
                assert go.ask(f"go_{table} {n}") == "<nil> <nil>"
                python.append(f"python_{table}", {"k": 1, "id": n}).result()

    create("plain")
    create("keyed", key=["k"])
    write(["plain", "keyed"], range(10))
    mirror_once(c, copy)
    create("new")
    for language in "go", "python":
        c.call("POST", f"/v1/tables/{language}_plain/columns", {"name": "note", "type": "string"}).ok()
    write(["plain", "keyed", "new"], range(10, 30))
    lose_the_region(c)

    resend_from = fail_over(c, copy)["resend_from"]
    said = go.ask(resend_from)
    expect(said.startswith("40 ") and "go_new" in said, f"before the lost table is made again, Go's Resend says: {said}")
    create("new")
    said, resent = go.ask(resend_from), python.resend(resend_from)
    expect(said.startswith("20 ") and said.endswith("<nil>") and resent.landed == 60, f"Go's Resend says {said}, and Python's {resent}")
    for language in "go", "python":
        got = [ids(c, f"{language}_{table}") for table in ("plain", "keyed", "new")]
        expect(got == [list(range(30)), [29], list(range(10, 30))], f"after the {language} writer has resent, its tables have {got}")


main(case)
