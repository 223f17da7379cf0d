"""P72, P11: all comes back "with no operator". Two of five catalog members have lost their disks, so for a moment three vote. One of those crashes then.
The catalog goes on, and gives a new member its vote. Two members reboot with sound disks, and the one that crashed returns. It still knows three voters, of
whom two run, so the first rebooted member waits for them to elect a leader. They can't, since the one with the better log knows more voters."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--catalog-members 5 --nodes 1")
    stays, behind, rebooted, *lost = members = c.names("catalog")
    c.create("t")
    time.sleep(6)  # etcd changes its members only once they have been connected for 5 s
    seal = lambda m: (c.directory / m / "run/seal").exists() and (c.directory / m / "run/seal").read_text()
    empty(c, lost[0])
    assert wait_until(lambda: (c.directory / lost[0] / "member/wal").exists(), 40, 0.001)
    c.pause(lost[0])  # It stands for a copy that takes some seconds.
    empty(c, lost[1])
    assert wait_until(lambda: all(seal(m) == "learning" for m in lost), 40)  # both have given up their votes
    time.sleep(1)
    c.kill(behind)
    c.resume(lost[0])
    assert wait_until(lambda: c.log(lost[0]).count("member is serving") == 2, 30), [print(m, c.is_running(m), c.log(m)[-900:]) for m in members]
    assert wait_until(lambda: c.append("t", [{"id": 1}], timeout=3).status == 200, 30)
    time.sleep(3)
    down = [rebooted] + [m for m in lost if c.log(m).count("member is serving") == 2]
    c.kill(*down)
    for name in down:
        disk = os.stat(c.directory / name)
        os.unlink(f"/dev/shm/turntable-catalog-{os.geteuid()}-{disk.st_dev}-{disk.st_ino}")  # as a reboot does
    time.sleep(3)
    c.start(behind)
    time.sleep(1)
    c.start(*down)
    began = time.time()
    landed = wait_until(lambda: c.append("t", [{"id": 2}], timeout=3).status == 200, 45)
    print(f"rebooted: {down}; landed: {landed}", *(f"{m} runs={c.is_running(m)} {c.log(m).splitlines()[-1][:200]}" for m in members), sep="\n")
    expect(landed, f"{time.time() - began:.0f} s after all five members were running again, no write lands")


main(case)
