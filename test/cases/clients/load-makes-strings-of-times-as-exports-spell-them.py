# fails: load made a string column of each of
"""reference/load.md: "CSV loads as people save it".

Times as BigQuery, Snowflake and SQL Server export them, or with an hour of one digit as Excel saves them, become a string column without
a word. That type can't be changed later, sorts 10:15 before 8:15, and takes no retention rule. 2027/01/05 8:15 is read as a time."""
from _loading import load
from harness import Cluster, expect, main

TIMES = "2027-01-05 8:15", "2027-01-05 08:15:00 UTC", "2027-01-05 08:15:00.000 +0100", "2027-01-05 08:15:00.0000000 +01:00", "2027-01-05 08:15 PM"


def is_misread(cluster, time):
    got = load(cluster, f"parcel,at\nP1,{time}\nP2,{time}\n")
    return got.status == 0 and not dict(got.columns)["at"].startswith("timestamp")


def case():
    cluster = Cluster()
    assert not is_misread(cluster, "2027/01/05 8:15")
    misread = [time for time in TIMES if is_misread(cluster, time)]
    expect(not misread, f"load made a string column of each of {misread}")


main(case)
