# needs: readers
# takes: 30
"""`load` fails with "unexpected EOF" on sound files that pyarrow writes and reads: a list column in small data pages of version 2. The control is the same rows in pages of version 1."""
import random

import pyarrow
import pyarrow.parquet
from harness import Cluster, expect, main


def case():
    c, errors = Cluster("--nodes 1"), {"1.0": [], "2.0": []}
    for seed in range(40):
        r = random.Random(seed)
        rows = pyarrow.table({"a": [[r.randrange(1 << 40) for _ in range(r.choice([0, 1, 3]))] for _ in range(50)], "id": range(50)})
        for version, failed in errors.items():
            path = c.directory / f"{seed}-{version}.parquet"
            pyarrow.parquet.write_table(rows, path, data_page_version=version, data_page_size=r.choice([16, 64]), write_batch_size=7, row_group_size=25)
            assert pyarrow.parquet.read_table(path).to_pylist() == rows.to_pylist()
            if (done := c.cli("load", "--table", f"t{seed}_{version[0]}", path)).returncode:
                failed.append(done.stderr.strip()[-60:])
            else:
                expect(c.rows(f"t{seed}_{version[0]}") == rows.to_pylist(), f"{path.name} has landed with other rows")
    assert not errors["1.0"]
    expect(not errors["2.0"], f"{len(errors['2.0'])} of 40 sound files are refused: {errors['2.0'][:1]}")


main(case)
