"""docs/security.md: a token with --tables reaches nothing else. An admin of one table sends 200 requests at once to create it.
Each has 1 MB of columns that are only "{}", and so take many times their bytes once they are decoded."""
from harness import *
from _hostile_parts import *


def case():
    cluster = Cluster("--nodes 1")
    token, body = cluster.new_token("team", "admin", tables=["theirs"]), '{"columns":[' + "{}," * 349_000 + "{}]}"
    limit = MemoryLimit(cluster, *cluster.nodes, mib=1024)
    senders = [threading.Thread(target=cluster.call, args=("PUT", "/v1/tables/theirs", body), kwargs={"token": token}) for _ in range(200)]
    for sender in senders:
        sender.start()
    for sender in senders:
        sender.join()
    return limit.expect_alive("200 requests to create a table")


main(case)
