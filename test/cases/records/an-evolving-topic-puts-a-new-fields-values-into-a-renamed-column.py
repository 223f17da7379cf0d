# needs: kafka
"""K9 ("later schemas add ... columns") and K5. It is engines 2 for an ordinary topic, where nothing waits for an operator.

The operator renames charge to charge_pence, and the producers' next schema has charge_pence and a new charge, in pounds. The topic never adds that
column. A record with only the new field lands in charge_pence, and one with both is an unfit row. With CONTROL=1 the new field is called pounds."""
import os

from _filled import fit_rows
from _specs_registry import avro, errors, evolving, produce, record, start
from harness import expect, main

NEW, OPTIONAL = "pounds" if os.environ.get("CONTROL") else "charge", ["null", "long"]


def case():
    c, registry = start()
    first, second = record("Scan", id="long", charge=OPTIONAL), record("Scan", id="long", charge_pence=OPTIONAL, **{NEW: OPTIONAL})
    produce(c, evolving(c, "scans"), registry.add(first) + avro(first, {"id": 1, "charge": 450}))
    c.cli("rename-column", "scans", "charge", "charge_pence").check_returncode()
    later, frame = [{"id": 2, "charge_pence": None, NEW: 7}, {"id": 3, "charge_pence": 900, NEW: 9}], registry.add(second)
    produce(c, "scans", *[frame + avro(second, scan) for scan in later])
    rows = [{name: row.get(name) for name in later[0]} for row in fit_rows(c, "scans")[1:]]
    expect(rows == later, f"{later} were acknowledged, and the table has {rows}, beside the errors {errors(c, 'scans')}")


main(case)
