"""docs/reference/load.md: Parquet brings its own types. A float16 and an interval are not bytes, and the ids that pandas has saved
as a range are values too. Each must be stored as what it is, or be refused."""
# needs: readers
import pathlib, tempfile
import duckdb, numpy, pandas, pyarrow, pyarrow.parquet
from harness import Cluster, expect, main


def case():
    cluster, root = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp())
    frame = pandas.DataFrame({"v": [5, 6]}, index=pandas.RangeIndex(100, 102, name="id"))
    frame.to_parquet(root / "ranged.parquet")
    frame.to_parquet(root / "indexed.parquet", index=True)
    frame.reset_index().to_parquet(root / "plain.parquet")
    pyarrow.parquet.write_table(pyarrow.table({"v": numpy.array([1.5], "float16")}), root / "half.parquet")
    pyarrow.parquet.write_table(pyarrow.table({"v": pyarrow.array([b"ab"], pyarrow.binary(2))}), root / "fixed.parquet")
    duckdb.sql(f"copy (select interval 1 day as v) to '{root}/interval.parquet'")
    loaded = {path.stem: cluster.rows(path.stem) for path in root.iterdir() if cluster.cli("load", path).returncode == 0}
    ids = [{"id": 100, "v": 5}, {"id": 101, "v": 6}]
    right = {"indexed": ids, "plain": ids, "ranged": ids, "fixed": [{"v": "YWI="}], "half": [{"v": 1.5}]}
    wrong = {name: rows for name, rows in loaded.items() if rows != right.get(name)}
    expect(not wrong and {"indexed", "plain", "fixed"} <= set(loaded), f"of {sorted(loaded)}, these are wrong: {wrong}")


main(case)
