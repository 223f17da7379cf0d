# needs: python
"""docs/second-region.md: once the operator has repeated what was done after the copy, and the writers have sent their writes again, each is in its table once.

After the last cut one table is renamed and another is dropped, and new ones take their names. The copy still has the old ones under those names,
so the new tables' writes land there. The operator then repeats the rename and the drop, and the new tables refuse those writes as repeats."""
import contextlib

import turntable
from _clients_resend import GoWriter
from _durability_parts import add_part, ids
from _regions import cli, fail_over, lose_the_region, mirror_once
from harness import Cluster, expect, main

LANGUAGES = "go", "python"


def case() -> None:
    c = Cluster("--nodes 1")
    copy = add_part(c, "copy", "store", 9100)
    go, python = GoWriter(c), turntable.Client(c.url(), token=c.token).writer(keep=300)

    def create() -> None:
        for language in LANGUAGES:
            for table in "rotated", "dropped":
                c.create(f"{language}_{table}", k="long", id="long")

    def replace() -> None:
        for language in LANGUAGES:
            cli(c, "rename", f"{language}_rotated", f"{language}_old")
            c.call("DELETE", f"/v1/tables/{language}_dropped").ok()
        create()

    def write(n: int) -> None:
        for table in "rotated", "dropped":
            assert go.ask(f"go_{table} {n}") == "<nil> <nil>"
            python.append(f"python_{table}", {"k": 1, "id": n}).result()

    def resend() -> list[str]:
        with contextlib.suppress(turntable.Refused):
            return [go.ask(resend_from), str(python.resend(resend_from))]
        return ["refused"]

    create()
    write(1)
    mirror_once(c, copy)
    write(2)
    replace()
    write(3)
    lose_the_region(c)

    resend_from = fail_over(c, copy)["resend_from"]
    first = resend()
    replace()
    second = resend()
    for language in LANGUAGES:
        got = {table: ids(c, f"{language}_{table}") for table in ("old", "rotated", "dropped")}
        expect(got == {"old": [1, 2], "rotated": [3], "dropped": [3]}, f"the {language} writer's tables have {got}")
    expect(first == ["refused"] and second == ["2 4 <nil>", "Resent(landed=2, duplicates=4)"], f"the writers say {first}, and then {second}")


main(case)
