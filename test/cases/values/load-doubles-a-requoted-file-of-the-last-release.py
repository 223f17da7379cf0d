"""docs/reference/load.md: "every row lands once". These requests are what the `load` of 08d015a sent, which kept no notes.
The file is then saved with other quotes and loaded again. That must add nothing, or be refused. A file with another row must land with --new."""
import hashlib, itertools, json, pathlib, tempfile
from harness import Cluster, expect, main

SPELLINGS = ['P1,"York, N",8', '"P1","York, N",8', '"P1","York, N","8"']


def case():
    cluster = Cluster("--nodes 1")
    for n, (before, now) in enumerate([*itertools.product(SPELLINGS, SPELLINGS), (SPELLINGS[0], '"P2",York,8')]):
        table, path = f"t{n}", pathlib.Path(tempfile.mkdtemp()) / "scans.csv"
        series = "load-" + hashlib.sha256(f'"" "scans.csv" {json.dumps(before)}'.encode()).hexdigest()[:32]
        cluster.create(table, parcel="string", depot="string", grams="long")
        cluster.append(table, f"parcel,depot,grams\n{before}\n", headers={"Content-Type": "text/csv", "Turntable-Series": series, "Turntable-Sequence": "1"}).ok()
        path.write_text(f"parcel,depot,grams\n{now}\n")
        done = cluster.cli("load", "--table", table, path, *([] if now in SPELLINGS else ["--new"]))
        assert done.returncode == 0 or before != now, done
        count = len(cluster.rows(table))
        expect(count == (1 if now in SPELLINGS else 2), f"{before} and then {now} have left {count} rows")


main(case)
