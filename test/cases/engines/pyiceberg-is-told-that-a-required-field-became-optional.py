# needs: readers
"""docs/tables.md: once an alteration is acknowledged, every node applies it. PyIceberg was shown a required field of an optional struct as optional.
So making it optional succeeded and changed nothing, and rows without the field were still refused. No door may define such a field.
In a required struct the field can be defined, and the alteration is refused, which is the control."""
import pyarrow
from _engines_common import attempt, pyiceberg
from harness import Cluster, expect, main
from pyiceberg.types import LongType, NestedField, StructType

LOOSE = "struct<g:long not null,h:long>"


def case():
    c = Cluster("--nodes 1")
    create = lambda table, kind, required: c.call("PUT", f"/v1/tables/{table}", {"columns": [{"name": "s", "type": kind, "required": required}]})
    create("control", LOOSE, True).ok()
    catalog = pyiceberg(c)
    error = attempt(lambda: catalog.load_table("default.control").update_schema().make_column_optional("s.g").commit())
    expect(error or c.append("control", [{"s": {"h": 1}}]).status == 200, "making s.g optional was acknowledged, and a row without it is refused")

    before, generation = c.call("GET", "/v1/tables").text, {"Turntable-Generation": c.call("GET", "/v1/tables/control").headers["Turntable-Generation"]}
    in_arrow = pyarrow.schema([("s", pyarrow.struct([pyarrow.field("g", pyarrow.int64(), nullable=False)]))])
    answers = {
        "a new table": create("scans", LOOSE, False).text,
        "a struct further down": create("scans", f"struct<t:{LOOSE}>", True).text,
        "a new column": c.call("POST", "/v1/tables/control/columns", {"name": "t", "type": LOOSE}, headers=generation).text,
        "a new field": c.call("PATCH", "/v1/tables/control/columns/s", {"type": f"struct<g:long not null,h:long,t:{LOOSE}>"}, headers=generation).text,
        "an engine's table": attempt(lambda: catalog.create_table("default.scans", in_arrow)),
        "an engine's column": attempt(lambda: catalog.load_table("default.control").update_schema().add_column("t", StructType(NestedField(9, "g", LongType(), True))).commit()),
    }
    for what, answer in answers.items():
        expect("can't be `not null`" in (answer or ""), f"{what} with a required field in an optional struct got: {answer}")
    expect(c.call("GET", "/v1/tables").text == before, "a refusal has changed a table")


main(case)
