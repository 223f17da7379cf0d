# needs: readers
"""docs/security.md: "A revoked token stops working within 5 s"; of keys on other stores it says only that they live on and show rows. The nodes have a role, as on any store
but the bundled one. An admin token gets keys and is revoked. Another's DuckDB then deletes the id 1, and the old keys replace its delete file before the commit.
The statement succeeds, the id 1 stays, and another row is gone. With CONTROL=1 the nodes have no role."""
import io
import os
import re
import time

import pyarrow
import pyarrow.parquet
from _durability_parts import start, stop
from _engines_common import Proxy, attempt, duckdb, ids
from _hostile_parts import Engine
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    stop(c)
    if not os.environ.get("CONTROL"):
        c.parts["node-1"]["env"] += ["TURNTABLE_ENGINE_ROLE=arn:aws:iam::123456789012:role/engines", "AWS_ENDPOINT_URL_STS=" + c.parts["store"]["url"], "AWS_EC2_METADATA_DISABLED=true"]
    start(c)
    c.create("t")
    c.append("t", [{"id": i} for i in (1, 2, 3)]).ok()
    former = Engine(c, c.new_token("former", "admin"), "t")
    c.call("DELETE", "/v1/tokens/former").ok()
    time.sleep(6)
    assert c.call("GET", "/v1/tables/t", token=former.token).status == 401

    def replace():
        status, listed = former.s3("GET", "s3://turntable", query="list-type=2&prefix=tables%2F1%2Ficeberg%2F")
        print("the revoked keys list:", status)
        for key in re.findall("<Key>([^<]*-deletes.parquet)</Key>", listed.decode()):
            deletes = pyarrow.parquet.read_table(io.BytesIO(former.s3("GET", f"s3://turntable/{key}")[1]))
            pyarrow.parquet.write_table(deletes.set_column(1, deletes.field(1), pyarrow.array([2], pyarrow.int64())), changed := io.BytesIO(),
                                        store_schema=False, write_statistics=False, use_dictionary=False)
            print("and write:", former.s3("PUT", f"s3://turntable/{key}", changed.getvalue()))

    proxy = Proxy(c.url())
    proxy.before = replace
    error = attempt(lambda: duckdb(c, url=proxy.url).execute("DELETE FROM tt.default.t WHERE id = 1"))
    print(error)
    expect(ids(c, "t") == ([1, 2, 3] if error else [2, 3]), f"another's DELETE of the id 1 {error or 'succeeded'}, and the table has {ids(c, 't')}")


main(case)
