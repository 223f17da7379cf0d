# needs: kafka
"""A Kafka record with a row on each line is acknowledged and becomes one reject. It must give those rows, in order.
An indented object is still one row, and no line of a record that is partly bad may vanish."""
import base64
import json

from _doors import by_kafka, expect_by_kafka
from harness import Cluster, expect, main

COLUMNS = {"id": "long"}


def case():
    c = Cluster("--nodes 1")
    expect_by_kafka(c, COLUMNS, '{\n  "id": 1\n}\n', [{"id": 1}])
    rows, rejected = by_kafka(c, COLUMNS, '{"id":1001}\n{"id":"heavy"}\n{"id":1003}')
    kept = json.dumps([rows, [base64.b64decode(reject["record"]).decode() for reject in rejected]])
    expect([kept.count(value) for value in ("1001", "heavy", "1003")] == [1, 1, 1], f"of three lines with a bad one between, the rows and rejects are {kept}")
    for value in '{"id":1}\n{"id":2}\n', '{"id":1}\n{"id":2}':
        expect_by_kafka(c, COLUMNS, value, [{"id": 1}, {"id": 2}])


main(case)
