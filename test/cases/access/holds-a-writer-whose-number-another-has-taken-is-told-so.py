"""docs/security.md: "A token without a producer can number writes as anyone". That must lose no write in silence.
Another token takes a depot's next number, its key, and the highest number of all. Each of the depot's writes must land or be refused."""
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1", epoch_length="200ms")
    c.create("scans")
    other = c.new_token("other", "append")
    for producer, token in ("bound", c.new_token("bound", "append", producer="bound")), ("free", c.new_token("free", "append")):
        names = [{"Turntable-Producer": producer, "Turntable-Sequence": str(n)} for n in (1, 2, 2**63 - 1)]
        for name in names[0], names[2], {"Idempotency-Key": producer}, {"Idempotency-Key": f"{producer}:{producer}"}:
            c.append("scans", [{"id": 0}], token=other, headers=name).ok()
        statuses = []
        for n, name in enumerate([*names[:2], {"Idempotency-Key": producer}], 1):
            row = {"id": n, "val": producer}
            reply = c.append("scans", [row], token=token, headers=name)
            expect((reply.status == 200) == (row in c.rows("scans")), f"the write {name} was told {reply.status} {reply.text}")
            statuses.append(reply.status)
        expect(statuses == [422, 200, 200 if producer == "bound" else 422], f"the {producer} depot's writes got {statuses}")


main(case)
