# fails: another token has used up the depot's number
"""One client's trouble must not reach another. A token without --producer, which is the default, can write under any producer's numbers.
So it can use up the next number of a depot whose own token is bound, and that depot's write is refused."""
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("scans")
    depot, other = c.new_token("depot", "append", producer="depot"), c.new_token("other", "append")
    name = {"Turntable-Producer": "depot", "Turntable-Sequence": "1"}
    c.append("scans", [{"id": 0}], token=other, headers=name)
    reply = c.append("scans", [{"id": 1}], token=depot, headers=name)
    expect(reply.status == 200, f"another token has used up the depot's number: {reply.status} {reply.text}")


main(case)
