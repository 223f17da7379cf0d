# fails: and was stored as
"""reference/values.md: an int refuses "1.000", since "anything that would have to be guessed is refused", and "CSV uses the same spellings as JSON".

Over HTTP, the CSV fields 25.000 and "25.000" are stored as 25. Much of Europe writes 25000 so. JSON refuses that text, and load asks."""
from _loading import load
from harness import Cluster, expect, main


def case():
    cluster = Cluster()
    cluster.create("scans", parcel="string", grams="int")
    assert cluster.append("scans", [{"parcel": "P1", "grams": "25.000"}]).status == 400
    assert load(cluster, "parcel,grams\nP1,25.000\n", table="scans").stopped_naming("--decimal-comma")
    for field in '"25.000"', "25.000":
        reply = cluster.append("scans", f"parcel,grams\nP1,{field}\n", headers={"Content-Type": "text/csv"})
        expect(reply.status == 400, f"the CSV field {field} got {reply.status}, and was stored as {cluster.rows('scans')}")


main(case)
