# needs: kafka
"""Protobuf's JSON, and careful JavaScript, write a 64-bit integer in quotes. Such a record is acknowledged and becomes a reject, or gets 400.
Every door must take it, with every digit."""
from _doors import expect_at_every_door, expect_refused
from _loading import expect_loaded
from harness import Cluster, main

COLUMNS = {"id": "long", "grams": "int"}


def case():
    c = Cluster("--nodes 1")
    expect_refused(c, COLUMNS, '{"id":"12.5"}', '{"id":"1,200"}', '{"id":"7 kg"}', '{"id":"9223372036854775808"}', '{"grams":"2147483648"}')
    expect_loaded(c, "digits in quotes and a new table", '{"zip":"02134"}\n{"zip":"10115"}\n', [{"zip": "02134"}, {"zip": "10115"}], suffix="ndjson")
    expect_at_every_door(c, COLUMNS, '{"id":"9007199254740993","grams":"-7"}', {"id": 9007199254740993, "grams": -7})


main(case)
