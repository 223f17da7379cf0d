# needs: readers
# fails: column "charge": its values have a fixed length and the encoding DELTA_BYTE_ARRAY
"""L12: Parquet keeps its types, and docs/reference/load.md lists what is refused.

With parquet.writer.version=v2, Spark stores a decimal of over 18 digits as DELTA_BYTE_ARRAY, once its dictionary is full. `load` says that such a file
"is damaged, or uses a part of Parquet that cannot be read here", and names neither the column nor a way out. With CONTROL=1 the version is v1."""
import os
import pathlib

from _engines_common import spark
from harness import Cluster, expect, main


def case():
    c, folder = Cluster("--nodes 1"), pathlib.Path(os.environ["TMPDIR"], "charges")
    charges = spark(c).sql("SELECT id, CAST(id / 4 AS decimal(20,2)) AS charge FROM range(200000)").coalesce(1)
    charges.write.option("parquet.writer.version", "v1" if os.environ.get("CONTROL") else "v2").parquet(str(folder))
    done = c.cli("load", "--table", "charges", *folder.glob("*.parquet"))
    expect(done.returncode == 0 and c.rows("charges") == [{"id": n, "charge": f"{n / 4:.2f}"} for n in range(200_000)], f"load said: {done.stderr}")


main(case)
