"""docs/security.md: a read token only reads; docs/reference/stores.md gives the bundled store's memory. With the keys of a read token,
five clients keep sending deletes whose 4 MB of XML are all nested tags, or all attributes of one tag."""
from harness import *
from _hostile_parts import *


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("scans")
    engine = Engine(cluster, cluster.new_token("analyst", "read", tables=["scans"]), "scans", base="/iceberg")
    limit = MemoryLimit(cluster, *cluster.names("store"), mib=1024)

    def send(body):
        for _ in range(6):
            try:
                engine.s3("POST", "s3://turntable", body, query="delete=")
            except (OSError, http.client.HTTPException):
                pass

    for body in b"<a>" * 1_390_000, b"<a" + b' b=""' * 830_000 + b">", b"<a>" * 130_000, b"<a" + b' b=""' * 120_000 + b">":
        senders = [threading.Thread(target=send, args=(body,)) for _ in range(5)]
        for sender in senders:
            sender.start()
        for sender in senders:
            sender.join()
    return limit.expect_alive("deletes with hostile XML")


main(case)
