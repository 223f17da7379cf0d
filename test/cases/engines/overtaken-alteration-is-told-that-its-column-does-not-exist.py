# needs: readers
"""An overtaken alteration lands, or gets 409, after which a job loads the table anew and tries again. One that renames, widens or drops a column
with a unit, or of the key or newest_by, gets 400 "the table has no column" instead, which is false."""
from _engines_common import attempt, pyiceberg
from harness import Cluster, expect, main
from pyiceberg.types import LongType


def case():
    c, wrong = Cluster("--nodes 1"), {}
    columns = [{"name": "id", "type": "int", "required": True}, {"name": "at", "type": "timestamptz", "unit": "s"}]
    for name, alter in {"widen_key": lambda u: u.update_column("id", LongType()), "rename_unit": lambda u: u.rename_column("at", "time"),
                        "drop_unit": lambda u: u.delete_column("at")}.items():
        c.call("PUT", f"/v1/tables/{name}", {"columns": columns, "key": ["id"]}).ok()
        loaded = pyiceberg(c).load_table(f"default.{name}")
        c.call("POST", f"/v1/tables/{name}/columns", {"name": "other", "type": "long"}).ok()
        error = attempt(lambda alter=alter, loaded=loaded: alter(loaded.update_schema()).commit())
        if error:
            wrong[name] = error
    expect(not wrong, f"these did not land: {wrong}")


main(case)
