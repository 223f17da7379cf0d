# needs: readers
"""docs/reference/iceberg.md: what an engine asks for is done or refused. An earlier release has made a required field in an optional struct,
which PyIceberg is shown as optional. Its make_column_optional succeeds, by itself or beside another change, and nulls are still refused."""
import pyarrow
from _engines_common import attempt, pyiceberg
from _known_builds import THIS, build, restart
from harness import Cluster, expect, main, wait_until
from pyiceberg.types import LongType

CHANGES = {"alone": lambda u: u.make_column_optional(("weight", "grams")),
           "beside": lambda u: u.make_column_optional(("weight", "grams")).add_column("more", LongType())}
CHANGES["overtaken"] = CHANGES["beside"]


def case():
    build("4b71e2c3")
    c = Cluster("--nodes 1", epoch_length="1s")
    for table in CHANGES:
        c.create(table, id="long", weight="struct<grams:long not null,unit:string>")
        c.append(table, [{"id": 1, "weight": {"grams": 1}}, {"id": 2}]).ok()
    assert restart(c, "node-1", THIS)
    load = lambda table: pyiceberg(c).load_table(f"default.{table}")
    alter = lambda loaded, change: attempt(lambda: change(loaded.update_schema()).commit(), whole=True)
    lacking = [{"id": 3, "weight": {"unit": "g"}}]

    for table, change in CHANGES.items():
        error = alter(load(table), change)
        expect("finish-upgrade" in (error or "") and c.append(table, lacking).status == 400, f"{table}, before the upgrade was finished, it got: {error}")

    c.call("POST", "/v1/cluster/finish-upgrade").ok()
    c.cli("publish", "alone", "--every", "2s", "--keep", "1h").check_returncode()
    for base in "iceberg", "iceberg/published":
        assert wait_until(lambda base=base: not attempt(lambda: pyiceberg(c, base).load_table("default.alone")), 60)
        shown = pyiceberg(c, base).load_table("default.alone")
        expect(alter(shown, CHANGES["alone"]) and len(shown.scan().to_arrow()) == 2, f"through /{base} it succeeded, or rows are missing")
    for table, change in CHANGES.items():
        stale, loaded = load(table), load(table)
        if table == "overtaken":
            c.call("POST", f"/v1/tables/{table}/columns", {"name": "other", "type": "long"}).ok()
        change(loaded.update_schema()).commit()
        expect((reply := c.append(table, lacking)).status == 200, f"{table}, it succeeded, and then a null got {reply.text}")
        generation = c.call("GET", f"/v1/tables/{table}").headers["Turntable-Generation"]
        for again in stale, loaded:
            error = alter(again, CHANGES["alone"])
            expect(not error and c.call("GET", f"/v1/tables/{table}").headers["Turntable-Generation"] == generation, f"{table}, a repeat altered the table, or got: {error}")
        loaded.append(pyarrow.Table.from_pylist([{"id": 4, "weight": {"unit": "g"}}], loaded.schema().as_arrow()))
        nulls = sorted(load(table).scan("weight.grams IS NULL").to_arrow()["id"].to_pylist())
        expect(nulls == [2, 3, 4], f"{table}, IS NULL found {nulls}")


main(case)
