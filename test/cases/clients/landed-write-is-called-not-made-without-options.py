# fails: the write has landed, and the client raised
# needs: python
"""docs/writing.md: Unavailable means that a write "added nothing, and never will". docs/reference/clients.md: if OPTIONS gets 405, "the write goes without a generation".
Behind such a proxy a numbered write lands, its answer is lost, and the table is rotated. The repeat gets 409 table_altered, because the former table has it.
The client takes every table_altered for proof that no attempt has landed, and in the end says that the write was not made.

The control lets OPTIONS through."""
import turntable
from _ingest_proxy import LosingProxy
from harness import Cluster, expect, main


class ProxyWithoutOptions(LosingProxy):
    def forward(self, client, node, state):
        while data := client.recv(65536):
            state["writing"] = state.get("writing") or data.startswith(b"POST ")
            if data.startswith(b"OPTIONS "):
                client.sendall(b"HTTP/1.1 405 Method Not Allowed\r\nContent-Length: 0\r\n\r\n")
            else:
                node.sendall(data)


def told(c, table, proxy):
    def rotate():
        c.call("PATCH", f"/v1/tables/{table}", {"name": f"{table}_old"}).ok()
        c.create(table)

    c.create(table)
    db = turntable.Client(proxy(c.url(), rotate).url, c.token, retry_for=3)
    try:
        return db.append(table, [{"id": 1}], producer="depot-9", sequence=1)
    except turntable.TurntableError as error:
        return error
    finally:
        assert len(c.rows(f"{table}_old")) == 1


def case():
    c = Cluster("--nodes 1")
    assert told(c, "control", LosingProxy).former
    outcome = told(c, "scans", ProxyWithoutOptions)
    expect(isinstance(outcome, (turntable.Receipt, turntable.OutcomeUnknown)), f"the write has landed, and the client raised {outcome!r}")


main(case)
