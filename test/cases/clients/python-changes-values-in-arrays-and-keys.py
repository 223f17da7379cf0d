# needs: python
"""docs/reference/clients.md: "What would be changed on the way raises ValueError", as do bytes for a string, and a pandas column that mixes kinds.
docs/reference/values.md: a map's keys are never null, a timestamptz needs an offset, and a timestamp takes no other than zero.
The client's checks look only into plain dicts, lists and tuples, and not into NumPy's arrays, other dicts or keys. So each of these is stored as another value.

Each control has the same values in a container that the checks know, and is refused."""
import collections
import datetime

import numpy
import pandas
import turntable
from harness import Cluster, expect, main

NAIVE = datetime.datetime(2026, 1, 2, 3, 4)
UTC, ZONED = NAIVE.replace(tzinfo=datetime.timezone.utc), NAIVE.replace(tzinfo=datetime.timezone(datetime.timedelta(hours=1)))
frame = lambda *values: pandas.DataFrame({"v": pandas.Series(values, dtype=object)})
ordered = collections.OrderedDict
PAIRS = {  # the type, the control, and the rows
    "bytes in an array": ("list<string>", [{"v": [b"abc"]}], [{"v": numpy.array([b"abc"])}]),
    "a key of None": ("map<string,long>", None, [{"v": {None: 1}}]),
    "a time without a zone in an array": ("list<timestamptz>", frame([ZONED, NAIVE]), frame(numpy.array([ZONED, NAIVE]))),
    "a time beside a date in an OrderedDict": ("struct<a:date>", frame({"a": NAIVE.date()}, {"a": NAIVE}), frame(ordered(a=NAIVE.date()), ordered(a=NAIVE))),
    "an offset in a list for a timestamp": ("list<timestamp>", frame([ZONED, UTC]), frame([UTC, ZONED])),
    "a float16 beside an integer in a list": ("list<double>", None, frame([1, numpy.float16(1.5)])),
}


def case():
    c = Cluster("--nodes 1")
    db, changed = turntable.Client(c.url(), c.token), {}

    def stored(table, rows):
        try:
            db.append(table, rows)
        except (ValueError, TypeError, turntable.Refused):
            return None
        return [row["v"] for row in c.rows(table)]

    for number, (what, (kind, control, rows)) in enumerate(PAIRS.items()):
        db.create_table(f"t{number}", {"v": kind})
        assert control is None or stored(f"t{number}", control) is None, what
        if (got := stored(f"t{number}", rows)) not in (None, [["abc"]], [[1, 1.5]]):
            changed[what] = got
    expect(not changed, f"these were stored as other values: {changed}")


main(case)
