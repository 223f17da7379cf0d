"""docs/reference/load.md: Parquet brings its own types. A month of pandas is not the number 672, five seconds are not 5000 in one file and 5 in the next,
and Polars' Int128 is not bytes. Times in a category have a zone like any others. Each must be stored as what it is, or be refused."""
# needs: python
import pathlib, tempfile
import pandas, polars
from harness import Cluster, expect, main


def case():
    cluster, root = Cluster("--nodes 1"), pathlib.Path(tempfile.mkdtemp())
    cluster.create("zoned", v="timestamp")
    for name, values in {
        "month": pandas.period_range("2026-01", periods=1, freq="M"),
        "duration": pandas.to_timedelta([5], "s").as_unit("ms"),
        "zoned": pandas.Categorical([pandas.Timestamp("2026-01-01T05:00", tz="+09:00")]),
        "plain": [5],
    }.items():
        pandas.DataFrame({"v": values}).to_parquet(root / f"{name}.parquet")
    polars.DataFrame({"v": polars.Series([5], dtype=polars.Int128)}).write_parquet(root / "wide.parquet")
    polars.DataFrame({"v": [5]}).write_parquet(root / "narrow.parquet")
    loaded = {path.stem: cluster.rows(path.stem) for path in root.iterdir() if cluster.cli("load", path).returncode == 0}
    wrong = {name: rows for name, rows in loaded.items() if rows != [{"v": 5}]}
    expect(not wrong and {"plain", "narrow"} <= set(loaded), f"of {sorted(loaded)}, these are wrong: {wrong}")


main(case)
