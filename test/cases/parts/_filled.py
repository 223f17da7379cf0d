"""Shows a table that a topic has made as one without filled columns would be: an unfit row is no row, but has an error."""
from harness import Cluster

FILLED = "_turntable_value", "_turntable_error", "_turntable_arrived"


def fit_rows(c: Cluster, table: str) -> list[dict[str, object]]:
    return [{name: value for name, value in row.items() if name not in FILLED} for row in c.rows(table) if not row.get("_turntable_error")]


def errors(c: Cluster, table: str) -> list[str]:
    """Those of the table's rejects, and of its unfit rows."""
    rejects = [reject["error"] for reject in c.call("GET", f"/v1/tables/{table}/rejects").ok().lines()]
    return rejects + [row["_turntable_error"] for row in c.rows(table) if row.get("_turntable_error")]


def drop_filled(c: Cluster, table: str) -> None:
    """Consumers then get records that are made again from their rows."""
    for column in c.call("GET", f"/v1/tables/{table}").ok().json()["columns"]:
        if column["name"] in FILLED:
            c.cli("drop-column", table, column["name"], "--yes").check_returncode()
