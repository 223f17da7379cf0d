"""docs/tables.md: mend.py gives the right rows, or stops before it changes anything. York and Leeds have both written a bad row of one key, and are undone one after the other.
In one order the first undo loads York's row again under another writer, so the second misses it. In the other, the second takes York's row for a good one.
With CONTROL=1 both are undone in one run."""
from _user_common import CONTROL, run, shell
from harness import Cluster, expect, main


def case():
    c = Cluster("--nodes 1")
    tokens = {name: c.new_token(name, "append") for name in ("york", "leeds")}

    def undo_both(table, order, leeds_key):
        def shown():
            return {row["id"]: row["by"] for row in c.rows(table)}

        run(c, "create", table, "id:long:required", "by:string", "--key", "id", "--provenance")
        good = c.append(table, [{"id": key, "by": "good"} for key in range(3)]).ok().json()["version"]
        for name, keys in ("york", [0, 1]), ("leeds", [leeds_key]):
            c.append(table, [{"id": key, "by": name} for key in keys], token=tokens[name]).ok()
        for writers in ["york, leeds"] if CONTROL else order:
            before = shown()
            if complaints := shell(c, f"python3 mend.py undo {table} {good} '_turntable_writer IN ({writers})'"):
                expect(leeds_key == 1 and "Nothing has been changed" in complaints and shown() == before, f"{table}: {complaints}")
                return
        expect(set(shown().values()) == {"good"}, f"both undos have succeeded, and {table} has {shown()}")

    undo_both("newer_first", ["leeds", "york"], 1)
    undo_both("older_first", ["york", "leeds"], 1)
    undo_both("other_keys", ["york", "leeds"], 2)


main(case)
