"""Sends a change to a table's definition, a topic or a token."""

import urllib3

from .encode import as_json
from .errors import ChangeUnknown, Refused, Unavailable
from .nodes import Nodes


def send_change(nodes: Nodes, method: str, path: str, conditions: dict[str, str], value: object) -> urllib3.BaseHTTPResponse:
    """Each attempt carries the catalog's revision, and so can't land once a later request about the same name has been answered."""
    body, may_land = None if value is None else as_json(value), False
    restarts, setback = nodes.restarts(), None
    while True:
        sent = False
        try:
            restarts.send(setback)
            revision = nodes.request("GET", "/v1/cluster").headers.get("Turntable-Revision")
            headers = {"Content-Type": "application/json", **conditions, **({"Turntable-Revision": revision} if revision else {})}
            sent = True
            response: urllib3.BaseHTTPResponse = nodes.request(method, path, headers, body)
            return response
        except Unavailable as failure:
            if may_land or (sent and failure.may_land):
                raise ChangeUnknown(failure) from failure
            raise
        except Refused as refusal:
            refusal.may_land = may_land = may_land or (sent and refusal.may_land)
            if may_land and (refusal.code is None or refusal.status in (401, 403)):  # No node has judged the change.
                raise ChangeUnknown(refusal) from refusal
            # Only a generation keeps a new start from hitting the name's next owner.
            if refusal.code != "overtaken" or (may_land and "Turntable-Generation" not in conditions):
                raise
            setback = refusal._earlier_failure  # An attempt that fails can overtake the next.
