"""Many writes in few requests."""

import datetime
import json
import threading
import time

import pytest
import turntable


def test_each_write_gets_its_own_receipt(db):
    for table in "gathered_a", "gathered_b":
        db.create_table(table, {"n": "long", "spare": "long"})
    db.append("gathered_a", {"n": -1}, key="alone")
    with db.writer(max_bytes=100_000) as writer:
        futures = [writer.append("gathered_" + "ab"[n % 2], {"n": n}) for n in range(500)]
        repeat = writer.append("gathered_a", {"n": -1}, key="alone")
        writer.flush()
        db.drop_column("gathered_a", "spare")
        futures += [writer.append("gathered_a", {"n": 500}), writer.append("gathered_b", {"n": 501}, producer="p", sequence=1)]
    assert all(future.result().rows == 1 for future in futures) and repeat.result().duplicate
    assert sorted(db.read("gathered_a")["n"].to_pylist()) == [-1, *range(0, 502, 2)]

    writer = db.writer(linger=60)
    smuggled = [{"_turntable_write": {"table": "gathered_b"}}, {"n": 0}]
    failing = [writer.append("gathered_a", {"n": []}), writer.append("gathered_none", {"n": 1}), writer.append("gathered_a", smuggled)]
    good = writer.append("gathered_b", {"n": 503})
    with pytest.raises(turntable.Refused):
        writer.close()
    assert [future.exception().status for future in failing] == [400, 404, 400] and good.result().rows == 1
    assert sorted(db.read("gathered_b")["n"].to_pylist()) == list(range(1, 504, 2))


def test_only_the_writes_that_may_have_landed_are_in_doubt(db, monkeypatch):
    db.create_table("gathered_c", {"n": "long"})
    script = [[200, 503, 504, 503], [200, 400, 400]]
    take = turntable.bundle.Bundle.take

    def as_scripted(bundle, answer):
        lines = [json.loads(line) | {"status": status, "outcome": "unknown" if status == 504 else "not_written"} for line, status in zip(answer.splitlines(), script.pop(0), strict=True)]
        take(bundle, "\n".join(map(json.dumps, lines)).encode())

    monkeypatch.setattr(turntable.bundle.Bundle, "take", as_scripted)
    writer = db.writer(linger=60)
    futures = [writer.append("gathered_c", {"n": n}) for n in range(4)]
    with pytest.raises(turntable.OutcomeUnknown):
        writer.close()
    assert [future.result().duplicate for future in futures[:2]] == [False, True]
    assert db.append("gathered_c", {"n": 2}, **futures[2].exception().name).duplicate
    assert isinstance(futures[3].exception(), turntable.Refused)


def test_an_outage_does_not_cost_a_request_for_each_write(db, monkeypatch):
    db.create_table("gathered_d", {"n": "long"})
    over, bundles, send = threading.Event(), [], turntable.bundle.Bundle.send
    monkeypatch.setattr(turntable.bundle.Bundle, "send", lambda bundle: (bundles.append(bundle), over.wait(), send(bundle)))
    with db.writer(linger=0) as writer:
        for n in range(100):
            writer.append("gathered_d", {"n": n})
            time.sleep(0.002)
        over.set()
    assert len(bundles) <= 17 and sorted(db.read("gathered_d")["n"].to_pylist()) == list(range(100))


def test_resend_says_when_it_lacks_writes(db):
    db.create_table("resent", {"n": "long"})
    since = datetime.datetime.now(datetime.timezone.utc)
    with db.writer(keep=300) as whole, db.writer(keep=300, keep_bytes=3000) as small, db.writer() as none:
        for n in range(5):
            for writer in whole, small:
                writer.append("resent", {"n": n}).result()
    assert whole.resend(since) == turntable.Resent(landed=0, duplicates=5)
    assert whole.resend("2999-01-01T00:00:00Z") == turntable.Resent()
    with pytest.raises(turntable.NotKept):
        small.resend(since)
    with pytest.raises(ValueError, match="keeps no writes"):
        none.resend(since)
    with pytest.raises(ValueError, match="needs its zone"):
        whole.resend("2027-01-01T00:00:00")
    for write in whole._kept._writes:
        write.epoch = db._nodes._epoch - 1000
    with pytest.raises(turntable.NotKept):
        whole.resend(since)
    assert db.read("resent").num_rows == 10


def test_writes_are_sent_again_in_the_order_of_their_versions():
    writes = [("quick", 2, 1, 0, 2), ("slow", 1, 12, 1, 6), ("overtakes", 1, 11, 3, 8), ("last", 2, 2, 9, 10)]
    kept = [turntable.resend.KeptWrite(name, b"", {"generation": f"{table}.0~r1-0-{version}-1"}, 0, 0, *times) for name, table, version, *times in writes]
    assert [[write.table for write in wave] for wave in turntable.resend.waves(kept)] == [["quick"], ["overtakes", "slow"], ["last"]]


def test_a_write_after_a_quiet_hour_is_resent(db):
    db.create_table("hourly", {"n": "long"})
    since = datetime.datetime.now(datetime.timezone.utc)
    db._nodes._epoch, db._nodes._heard = db._nodes._epoch - 1000, (time.monotonic() - 3600, time.time() - 3600)
    with db.writer(keep=300) as writer:
        writer.append("hourly", {"n": 1}).result()
    assert writer.resend(since) == turntable.Resent(landed=0, duplicates=1)


def test_added_rows_share_writes_and_each_lands_once(db):
    for table in "merged_a", "merged_b":
        db.create_table(table, {"n": "long", "text": "string", "blob": "binary"})
    futures = []

    def add(first):
        row = {}  # A caller may fill one dict anew.
        for n in range(first, 6000, 3):
            row.update(n=n, text="_turntable_write" if n % 1000 == 7 else "x" * (600_000 if n == 99 else n % 50), blob=b"\xff" if n == 5 else None)
            futures.append(writer.add("merged_" + "ab"[n % 2], row))

    with db.writer(linger=60, max_bytes=100_000) as writer:
        threads = [threading.Thread(target=add, args=[first]) for first in range(3)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
    assert sum(future.result().rows for future in set(futures)) == 6000 and writer._open_bytes == 0
    assert [sorted(db.read("merged_" + side)["n"].to_pylist()) for side in "ab"] == [list(range(0, 6000, 2)), list(range(1, 6000, 2))]
    with pytest.raises(ValueError, match="closed"):
        writer.add("merged_a", {"n": 0})


def test_merged_rows_fail_together_and_flush_says_so(db):
    db.create_table("merged_c", {"n": "long", "text": "string"})
    writer = db.writer(linger=60)
    for unfit in {"n": object()}, {"text": b"bytes"}, {True: 1}:
        with pytest.raises((TypeError, ValueError)):
            writer.add("merged_c", unfit)
    assert writer.add("merged_c", {"n": 1}) is writer.add("merged_c", {"n": []})
    with pytest.raises(turntable.Refused):
        writer.flush()
    writer.add("merged_c", {"n": 2})
    writer.close()
    assert db.read("merged_c")["n"].to_pylist() == [2]
