# needs: python
"""docs/reference/clients.md: once a request with Turntable-Revision "has been answered, an earlier one about the same table or topic gets 409 overtaken, even if the later
one was refused or changed nothing", and a ChangeUnknown is settled with a call "that asks for what you want instead". But a request that is answered with 404 supersedes
nothing, and the opposite of a drop, a creation, an undrop or a rename gets just that while the first is still on its way.

The controls settle the drop with create_table, and an added column with drop_column."""
import contextlib

import turntable
from _clients_proxy import DelayingProxy
from harness import Cluster, expect, main

COLUMNS = {"id": "long"}


def case():
    c = Cluster("--nodes 1")
    link, db = DelayingProxy(c.url()), turntable.Client(c.url(), c.token)
    far = turntable.Client(link.url, c.token, try_timeout=1, retry_for=1)

    def lands_late(given_up, instead):
        link.to_hold = 100
        with contextlib.suppress(turntable.ChangeUnknown):
            given_up()
            raise AssertionError("it was not held up")
        try:
            instead()
        except turntable.Refused as refusal:
            assert refusal.code in ("table_not_found", "column_not_found"), refusal
        look = lambda: c.call("GET", "/v1/tables").ok().text
        before, late, after = look(), link.deliver(), look()
        print("the late attempts got", late)
        return before != after

    def by_http(method, path):
        revision = c.call("GET", "/v1/cluster").ok().headers["Turntable-Revision"]
        assert c.call(method, f"/v1/tables/{path}", headers={"Turntable-Revision": revision}).status == 404

    for table in "control", "kept", "kept_by_http", "kept_by_command", "gone", "named":
        db.create_table(table, COLUMNS)
        db.append(table, [{"id": 1}])
    db.drop_table("gone")
    assert not lands_late(lambda: far.drop_table("control"), lambda: db.create_table("control", COLUMNS))
    assert not lands_late(lambda: far.add_column("control", "typo", "long"), lambda: db.drop_column("control", "typo"))
    pairs = {
        "drop": (lambda: far.drop_table("kept"), lambda: db.undrop_table("kept")),
        "drop, settled by HTTP": (lambda: far.drop_table("kept_by_http"), lambda: by_http("POST", "kept_by_http/undrop")),
        "undrop": (lambda: far.undrop_table("gone"), lambda: by_http("DELETE", "gone")),
        "creation": (lambda: far.create_table("typo", COLUMNS), lambda: by_http("DELETE", "typo")),
        "drop, settled by the command": (lambda: far.drop_table("kept_by_command"), lambda: c.cli("undrop", "kept_by_command")),
        "creation, settled by the command": (lambda: far.create_table("slip", COLUMNS), lambda: c.cli("drop", "slip", "--yes")),
        "rename": (lambda: far.rename_table("named", "other"), lambda: db.rename_table("other", "named")),
    }
    landed = [kind for kind, pair in pairs.items() if lands_late(*pair)]
    expect(not landed, f"a change landed after a later request for its opposite had been answered: {landed}")


main(case)
