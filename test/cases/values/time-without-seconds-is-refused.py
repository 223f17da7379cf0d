# needs: kafka
"""Java prints no seconds on the full minute, which is valid ISO 8601, and its ZonedDateTime adds the zone's name in brackets.
Such a record is acknowledged and becomes a reject, or gets 400. It can mean only one time, so every door must take it."""
import json

from _doors import expect_at_every_door, expect_by_http, expect_refused
from harness import Cluster, main

ZONED, LOCAL = {"at": "timestamptz"}, {"at": "timestamp"}


def case():
    c = Cluster("--nodes 1")
    expect_refused(c, ZONED, '{"at":"2026-03-31T08:15"}', '{"at":"2026-03-31T08:60Z"}', '{"at":"2026-10-25T02:30[Europe/Paris]"}')
    for text in "2026-03-31T08:15Z", "2026-03-31T10:15+02:00", "2026-03-31T10:15:00+02:00[Europe/Paris]":
        expect_at_every_door(c, ZONED, json.dumps({"at": text}), {"at": "2026-03-31T08:15:00.000000Z"})
        expect_by_http(c, ZONED, "text/csv", f"at\n{text}\n", {"at": "2026-03-31T08:15:00.000000Z"})
    expect_at_every_door(c, LOCAL, '{"at":"2026-03-31T08:15"}', {"at": "2026-03-31T08:15:00.000000"})


main(case)
