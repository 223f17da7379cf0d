"""docs/reference/values.md: `address.zip` names a struct's field, but "a column that is itself called `address.zip` comes first"."""
from harness import Cluster, expect, main


def case():
    cluster = Cluster("--nodes 1")
    cluster.create("orders", address="struct<zip:string>")
    cluster.append("orders", [{"address": {"zip": "field"}}]).ok()
    query = "/v1/tables/orders/rows?columns=address.zip&where=address.zip.is_not.null"
    expect(cluster.call("GET", query).lines() == [{"address.zip": "field"}], "the field was not read")
    cluster.call("POST", "/v1/tables/orders/columns", {"name": "address.zip", "type": "string"}).ok()
    cluster.append("orders", [{"address": {"zip": "field"}, "address.zip": "column"}]).ok()
    expect(cluster.call("GET", query).lines() == [{"address.zip": "column"}], "the column was not read")
    cluster.call("GET", "/iceberg/v1/namespaces/default/tables/orders").ok()


main(case)
