# needs: python
"""docs/reference/values.md: a json column takes any JSON value, and a read gives every digit. docs/reading.md: a follower gets every appended row.
One row has an integer of 5,000 digits in a json column. Python's json module refuses over 4,300, so follow raises ValueError there, again at each new start,
and no Python follower gets past that row. The control has 4,000 digits."""
import itertools

import turntable
from harness import Cluster, expect, main


def followed(c, table, digits):
    c.create(table, id="long", payload="json")
    c.append(table, f'{{"id":1,"payload":{"7" * digits}}}\n{{"id":2}}\n').ok()
    try:
        return [row["id"] for row in itertools.islice(turntable.Client(c.url(), c.token).follow(table), 2)]
    except ValueError as error:
        return error


def case():
    c = Cluster("--nodes 1")
    assert followed(c, "control", 4000) == [1, 2]
    got = followed(c, "scans", 5000)
    expect(got == [1, 2], f"the follower got {got!r}")


main(case)
