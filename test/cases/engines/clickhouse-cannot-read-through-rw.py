# needs: readers
"""docs/engines.md: /iceberg/rw is a base URI to "read" and change rows. ClickHouse gets a 404 from the store for every table there. CONTROL=plain uses /iceberg."""
import os

import chdb.session
from _engines_common import attempt
from harness import Cluster, expect, main


def case():
    control = os.environ.get("CONTROL")
    os.environ.update(AWS_ENDPOINT_URL_STS="http://127.0.0.1:1", AWS_EC2_METADATA_DISABLED="true")
    c, session = Cluster("--nodes 1"), chdb.session.Session()
    c.create("scans")
    c.append("scans", [{"id": 1}]).ok()
    session.query("SET allow_database_iceberg = 1")
    session.query(f"""CREATE DATABASE tt ENGINE = DataLakeCatalog('{c.url()}/iceberg{"" if control == "plain" else "/rw"}') SETTINGS catalog_type = 'rest', warehouse = 'turntable',
        auth_header = 'Authorization: Bearer {c.token}', storage_endpoint = '{c.info["store"]["endpoint"]}/turntable', vended_credentials = true""")
    read = lambda: session.query('SELECT id FROM tt."default.scans" ORDER BY id', "CSV").data().split()
    error = attempt(read)
    expect(not error, error)
    c.append("scans", [{"id": 2}, {"id": 3}]).ok()
    c.call("DELETE", "/v1/tables/scans/rows?where=id.eq.2").ok()
    expect(read() == ["1", "3"], f"after a delete, ClickHouse read {read()}")


main(case)
