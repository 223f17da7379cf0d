"""P72, P11: three catalog members allow for one lost disk, and all comes back "with no operator". One has lost its disk, and is being given its vote.
The power fails for all three when the leader has committed that, and the others have not heard so. All return with sound disks and equal logs.
The former leader knows three voters, of whom two run, and waits for them. But one of those needs its vote, and the other takes itself for a learner.
With the argument `control` the others hear of the commit before the power fails."""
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
    for _ in range(600):  # The two voters run in turns, only so that the power can fail at the right moment.
        c.pause(follower)
        time.sleep(0.01)
        c.resume(leader)
        time.sleep(0.05)
        c.pause(leader)
        time.sleep(0.01)
        if has_promotion(leader):
            break
        c.resume(follower)
        time.sleep(0.05)
    assert has_promotion(leader), {name: has_promotion(name) for name in members}
    in_time(not has_promotion(follower), "both voters' logs have the promotion")
    c.resume(follower)
    assert wait_until(lambda: has_promotion(follower) and has_promotion(new), 0.6, 0.005)
    time.sleep(0.1)
    if "control" not in sys.argv:
        c.pause(follower, new)
        time.sleep(0.02)
    c.resume(leader)
    time.sleep(0.5)
    c.kill(*members)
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
