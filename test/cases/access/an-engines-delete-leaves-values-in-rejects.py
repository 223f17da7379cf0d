# needs: readers
"""docs/tables.md: a delete or a column's drop is refused while the same values may stay in rejects, unless the table allows that.
DuckDB and PyIceberg try both. An update is no erasure, and must land."""
from _engines_common import attempt, duckdb, ids, pyiceberg, set_properties
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    c.create("t", id="long", val="string", phone="string")
    c.call("POST", "/v1/tables/t/rows?bad_rows=divert", [{"id": n, "val": "a"} for n in (1, 2, 3, "x")]).ok()

    def table():
        return pyiceberg(c).load_table("default.t")

    removals = [lambda: duckdb(c).execute("DELETE FROM tt.default.t WHERE id = 1"), lambda: table().delete("id = 2"),
                lambda: table().update_schema().delete_column("phone").commit()]
    errors = [attempt(remove) for remove in removals]
    expect(all(error and "rejects" in error for error in errors), f"beside a reject, two deletes and a drop got {errors}")
    expect(ids(c, "t") == [1, 2, 3] and "phone" in c.rows("t")[0], f"they were refused, and left {c.rows('t')}")
    expect(not (error := attempt(lambda: duckdb(c).execute("UPDATE tt.default.t SET val = 'b' WHERE id = 3"))), f"an update got {error}")
    set_properties(c, "t", {"turntable.keep-copies": "true"}).ok()
    errors = [attempt(remove) for remove in removals]
    expect(not any(errors) and c.rows("t") == [{"id": 3, "val": "b"}], f"with the property they got {errors}, and left {c.rows('t')}")
    expect(c.call("DELETE", "/v1/tables/t/rows?where=id.eq.3").status == 200, "the property does not count for HTTP")


main(case)
