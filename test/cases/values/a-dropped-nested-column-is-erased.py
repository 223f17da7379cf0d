# takes: 30
"""docs/tables.md: a dropped column leaves the store. A nested one is stored as its leaves, which must all go, and those of the others stay."""
import secrets
import time

from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1", epoch_length="300ms", erase_within="36s")
    cluster.create("orders", gone="list<struct<name:string>>", kept="map<string,list<string>>")
    secret, kept = secrets.token_urlsafe(12), {"k": [secrets.token_urlsafe(12), None]}

    def is_stored():
        try:
            return any(secret.encode() in path.read_bytes() for path in (cluster.directory / "store").rglob("*") if path.is_file())
        except FileNotFoundError:
            return is_stored()

    # Its leaf has as many nulls as there are rows, which must not pass for a column without values.
    cluster.append("orders", [{"gone": [{"name": secret}, None], "kept": kept}]).ok()
    while not any(version["kind"] == "checkpoint" for version in cluster.versions("orders")):
        time.sleep(0.2)
    assert is_stored()
    cluster.call("DELETE", "/v1/tables/orders/columns/gone").ok()
    deadline = time.monotonic() + 90
    while is_stored() and time.monotonic() < deadline:
        time.sleep(1)
    expect(not is_stored(), "the store still has the dropped column's value")
    expect(cluster.rows("orders") == [{"kept": kept}], f"the rows are {cluster.rows('orders')}")


main(case)
