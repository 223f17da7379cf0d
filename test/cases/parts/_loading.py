"""What the cases about `load` share."""
import dataclasses
import itertools
import pathlib
import tempfile
from typing import Any

from harness import Cluster, expect

CLEAN = """parcel,depot,event_time,ship_date,grams,charge,signed
003501230000000017,Leeds North,2027-01-05T08:15:00Z,2027-01-04,1200,4.50,true
003501230000000024,York,2027-01-05T09:20:30Z,2027-01-03,80,12.25,false
003501230000000031,Hull,2027-01-13T17:45:10Z,2027-01-13,14500,1234.75,true
003501230000000048,Leeds North,2027-02-01T23:59:59Z,2027-02-01,3050,7.10,false
"""
_numbers = itertools.count()


@dataclasses.dataclass
class Loaded:
    status: int
    said: str
    columns: list[tuple[str, str]]
    rows: list[dict[str, Any]]

    def values(self, column: str) -> list[Any] | None:
        return [row.get(column) for row in self.rows] if self.status == 0 else None

    def equals(self, clean: "Loaded") -> bool:
        assert clean.status == 0 and clean.rows, clean
        return (self.status, self.columns, self.rows) == (0, clean.columns, clean.rows)

    def stopped_naming(self, words: str) -> bool:
        """A table that is left behind counts as something loaded, since its types would bind the next try."""
        return self.status != 0 and words in self.said.lower() and not self.rows and "Created table" not in self.said

    def __str__(self) -> str:
        return f"load exited with {self.status} and left {len(self.rows)} rows. It said: {self.said}"


def load(cluster: Cluster, contents: str | bytes, *flags: str, table: str | None = None, suffix: str = "csv") -> Loaded:
    """Loads a file, whose name gives no hint, into a new table unless one is given."""
    table, path = table or f"t{next(_numbers)}", pathlib.Path(tempfile.mkdtemp(), f"f{next(_numbers)}.{suffix}")
    path.write_bytes(contents.encode() if isinstance(contents, str) else contents)
    done, described = cluster.cli("load", "--table", table, *flags, path), cluster.call("GET", f"/v1/tables/{table}")
    columns = [] if described.status == 404 else [(column["name"], column["type"]) for column in described.ok().json()["columns"]]
    return Loaded(done.returncode, (done.stdout + done.stderr).replace(f"{path.parent}/", ""), columns, columns and cluster.rows(table))


def expect_loaded(cluster: Cluster, what: str, contents: str | bytes, rows: list[Any], *flags: str, **options: str) -> None:
    got = load(cluster, contents, *flags, **options)
    expect((got.status, got.rows) == (0, rows), f"with {what}, {got} {got.rows or ''}")


def expect_as_clean(cluster: Cluster, what: str, contents: str | bytes, **options: str) -> None:
    """The file must give the same columns and rows as CLEAN."""
    clean, got = load(cluster, CLEAN), load(cluster, contents, **options)
    expect(len(clean.rows) == 4, f"with a clean file, {clean}")
    expect((got.status, got.columns, got.rows) == (0, clean.columns, clean.rows), f"with {what}, {got}")
