"""docs/reference/iceberg.md: while publishing keeps failing, the table's description says why. The store refuses every PUT of the version hint for a while."""
import threading
from typing import Any

from _mock_aws import Node, Store, error
from harness import expect, main, wait_until


def case() -> None:
    mended = threading.Event()

    def hook(request: Any) -> Any:
        refuses = request.method == "PUT" and request.key.endswith("version-hint.text") and not mended.is_set()
        return error(412, "PreconditionFailed") if refuses else None

    def failure() -> str:
        return str(node.call("GET", "/v1/tables/scans").ok().json()["publish"].get("failure", ""))

    node = Node(Store(hook), "--epoch-length 500ms").with_table()
    node.append("scans", [{"id": 1}]).ok()
    at_node = ("--url", node.url(), "--token", node.token)
    node.cli("publish", "scans", "--every", "1s", "--keep", "1h", *at_node).check_returncode()
    expect(wait_until(lambda: "version-hint.text" in failure(), 60), "the description does not say that publishing fails")
    expect("version-hint.text" in node.cli("describe", "scans", *at_node).stdout, "`turntable describe` does not say that publishing fails")
    mended.set()
    expect(wait_until(lambda: not failure(), 60), "the description still says that publishing fails")


main(case)
