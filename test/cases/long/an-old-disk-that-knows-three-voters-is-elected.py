"""Promise 1, and "a node that comes back with an old or empty disk catches up before it votes". Two of five catalog members have lost their disks, so for a moment
three vote. One of those crashes with the second removal in its log, before it hears that it is committed. A new member gets its vote, and writes land.
Then that one loses its disk again, and another comes back with a disk from the time of three voters. Both running members know four voters, so it resumes.
But by its own list two votes are enough, and the one that crashed elects it. The leader's sound disk had every write."""
from _durability_parts import *
from harness import *

REMOVAL = re.compile(rb"\x08[\x80-\xff]{6,9}[\x00-\x7f]\x10\x01\x18[\x80-\xff]{6,9}")  # as raft's log has it


class Members(Cluster):
    """Members all dial from 127.0.0.1, so a cut between them goes by a group id that each is started with."""

    def start(self, name):
        os.setgid(7000 + int(name[-1]))
        super().start(name)
        os.setgid(0)

    def part(self, these, those):
        rules = "".join(f"meta skgid {7000 + int(x[-1])} ip daddr {self.parts[y]['host']} meta l4proto tcp reject with tcp reset;"
                        for a in these for b in those for x, y in [(a, b), (b, a)])
        subprocess.run(["nft", "-f", "-"], input=f"table ip cuts {{ chain output {{ type filter hook output priority 0; {rules} }}; }}\n", text=True, check=True)

    def removals(self, name):
        with open(min((self.directory / name / "member/wal").glob("*.wal")), "rb") as log:
            return len(REMOVAL.findall(log.read(1 << 20)))


def case():
    c = Members("--catalog-members 5 --nodes 1")
    leader, old, behind, first, second = members = c.names("catalog")
    c.create("t")
    c.kill(*members)
    for m in members[1:]:  # Only the first can reach a quorum, so it leads.
        c.part([m], [other for other in members[1:] if other != m])
    for m in members:
        c.start(m)
    assert wait_until(lambda: all(c.log(m).count("member is serving") == 2 for m in members), 30)
    c.heal()
    time.sleep(7)  # etcd changes its members only once they have been connected for 5 s
    empty(c, first)
    assert wait_until(lambda: (c.directory / first / "member/wal").exists(), 40, 0.001)
    c.pause(first)  # It stands for a copy that takes some seconds.
    c.kill(second)
    shutil.rmtree(c.directory / second)
    c.part([second], [old, behind, first])
    c.start(second)
    for _ in range(300):  # These two are slow in turn, so the second removal is committed a moment after the third member has it.
        c.pause(old)
        c.resume(second)
        time.sleep(0.08)
        c.pause(second)
        time.sleep(0.04)
        if c.removals(behind) == 2:
            break
        c.resume(old)
        time.sleep(0.08)
    assert c.removals(behind) == 2 and c.removals(old) in (1, 2), [c.removals(m) for m in members[:3]]
    in_time(c.removals(old) == 1, "the old member's log has the second removal too")
    time.sleep(0.1)
    c.kill(behind, second)
    c.resume(old)
    c.heal()
    assert wait_until(lambda: c.append("t", [{"id": -1}], timeout=3).status == 200, 30)
    time.sleep(1)
    copy_disk(c, old, "snapshot")
    c.resume(first)
    assert wait_until(lambda: c.log(first).count("member is serving") == 3, 30), c.log(first)[-600:]
    acked = [n for n in range(20) if c.append("t", [{"id": n}], timeout=3).status == 200 or time.sleep(0.5)]
    assert acked
    c.kill(old, first)
    time.sleep(4)
    empty(c, first)
    c.start(second)
    c.start(behind)
    time.sleep(2)
    swap_disk(c, old, "newer", "snapshot")
    resumed = wait_until(lambda: "among the best: resuming" in c.log(old), 15, 0.005)
    c.pause(leader)  # Otherwise the leader and the old one race for the third's vote.
    time.sleep(5)
    c.resume(leader)
    time.sleep(5)
    wait_until(lambda: ids(c, "t", timeout=5), 20)
    print(*(f"{m} runs={c.is_running(m)} {c.log(m).splitlines()[-1][:300]}" for m in members + c.nodes), sep="\n")
    got = ids(c, "t", timeout=10)
    expect(set(acked) <= set(got or []) or not resumed and got is None,
           f"{len(acked)} writes were acknowledged; the old member voted: {resumed}; a read gets {c.call('GET', '/v1/tables/t/rows', timeout=10).text[:400]}")


main(case)
