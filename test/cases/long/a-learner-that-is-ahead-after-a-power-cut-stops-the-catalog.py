"""P72, P11: three catalog members allow for one lost disk, and all comes back "with no operator". One has lost its disk, and asks for its vote.
The power fails for all three when the leader has sent an entry to that one, and has not yet written it to its own slow disk. All return with sound disks.
The learner has the best log, by an entry that was never committed, so both voters wait for ever. It needs `strace`. With the argument `control` the leader's disk is fast."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--catalog-members 3 --nodes 1")
    new, follower, leader = members = c.names("catalog")

    def has_promotion(name):
        with open(min((c.directory / name / "member/wal").glob("*.wal")), "rb") as log:
            return b'"isPromote":true' in log.read(1 << 19)

    c.create("t")
    c.kill(*members)
    c.start(*members)
    assert wait_until(lambda: all(c.log(m).count("member is serving") == 2 for m in members), 30)
    c.kill(follower)  # The last is to lead, so it gets the best log, and is then needed for a quorum.
    assert wait_until(lambda: c.append("t", [{"id": 1}], key="1", timeout=3).status == 200, 30)
    c.pause(new)
    time.sleep(2)
    c.start(follower)
    assert wait_until(lambda: c.log(follower).count("member is serving") == 3, 30)
    c.resume(new)
    stop(c)
    time.sleep(6)  # etcd changes its members only once they have been connected for 5 s
    empty(c, new)
    assert wait_until(lambda: any((c.directory / new / "member/wal").glob("*.wal")), 40, 0.001)
    c.pause(new)
    wal = min((c.directory / leader / "member/wal").glob("*.wal"))
    if "control" not in sys.argv:  # a slow disk
        subprocess.Popen(["strace", "-f", "-qq", "-o", "/dev/null", "-p", str(c.parts[leader]["pid"]), "-P", wal, "-e", "trace=write", "-e", "inject=write:delay_enter=400000"])
    time.sleep(0.5)
    c.resume(new)
    assert wait_until(lambda: (c.directory / new / "run/seal").read_text() == "filled", 30, 0.0002)
    c.kill(follower)  # Its power fails a moment before the others'.
    assert wait_until(lambda: has_promotion(new), 2, 0.002)
    time.sleep(0.05)
    c.kill(*members)
    in_time(not has_promotion(follower) and has_promotion(leader) == ("control" in sys.argv), "the power failed when other logs had the promotion")
    for name in members:
        disk = os.stat(c.directory / name)
        pathlib.Path(f"/dev/shm/turntable-catalog-{os.geteuid()}-{disk.st_dev}-{disk.st_ino}").unlink(missing_ok=True)  # as a reboot does
    c.start(*members)
    start(c, ready=False)

    def lands():
        c.start(*[name for name in c.nodes if not c.is_running(name)])
        return c.append("t", [{"id": 2}], key="2", timeout=3).status == 200
    landed = wait_until(lands, 45)
    print(*(f"{m} runs={c.is_running(m)} {c.log(m).splitlines()[-1][:300]}" for m in members), sep="\n")
    expect(landed, "45 s after all three members were running again, no write lands")
    expect(ids(c, "t") == [1, 2], f"the table has {ids(c, 't')}")


main(case)
