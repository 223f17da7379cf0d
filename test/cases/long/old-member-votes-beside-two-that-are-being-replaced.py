"""Promise 1, and "a node that comes back with an old or empty disk catches up before it votes". Two of five catalog members are being replaced, so three vote.
The leader is cut off from one of those, and commits with the other, which then comes back with an old disk. Only two run, not counting the learner, so it resumes.
But two of three are a quorum without the leader, and elect one of themselves. The leader's sound disk had every write."""
from _durability_parts import *
from harness import *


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
        for a in these:  # What is already open still carries data one way.
            for b in those:
                for x, y in (a, b), (b, a):
                    for line in subprocess.check_output(["ss", "-Htnp", "dst", self.parts[y]["host"]], text=True).splitlines():
                        if f"pid={self.parts[x]['pid']}," in line:
                            port = line.split()[3].rpartition(":")[2]
                            subprocess.run(["nft", f"add rule ip cuts output ip saddr {self.parts[y]['host']} tcp dport {port} reject with tcp reset"], check=True)


def case():
    c = Members("--catalog-members 5 --nodes 1")
    leader, old, behind, *lost = members = c.names("catalog")
    c.create("t")
    c.kill(*members)
    for m in members:
        c.start(m)
    assert wait_until(lambda: all(c.log(m).count("member is serving") == 2 for m in members), 30)
    for m in members[1:]:  # Only the first can reach a quorum, so it leads.
        c.part([m], [other for other in members[1:] if other != m])
    time.sleep(6)
    c.heal()
    time.sleep(7)  # etcd changes its members only once they have been connected for 5 s
    copy_disk(c, old, "snapshot")
    c.part([leader], lost)
    for m in lost:
        empty(c, m)
        assert wait_until(lambda: (c.directory / m / "run/seal").exists() and (c.directory / m / "run/seal").read_text() == "learning", 40)
        time.sleep(3)
    assert all(map(c.is_running, lost))
    c.part([leader], [behind])
    acked = [n for n in range(30) if c.append("t", [{"id": n}], timeout=3).status == 200 or time.sleep(0.5)]
    assert acked
    swap_disk(c, old, "newer", "snapshot")
    resumed = wait_until(lambda: "among the best: resuming" in c.log(old), 15, 0.005)
    c.pause(leader)  # Otherwise the leader and the one behind race for that vote.
    time.sleep(5)
    c.resume(leader)
    print(len(acked), "acknowledged; resumed:", resumed, [(c.directory / m / "run/seal").read_text()[:8] for m in members])
    c.heal()
    time.sleep(5)
    wait_until(lambda: ids(c, "t"), 20)
    print(*(f"{m} runs={c.is_running(m)} {c.log(m).splitlines()[-1][:300]}" for m in members + c.nodes), sep="\n")
    got = ids(c, "t")
    expect(got is not None and set(acked) <= set(got), f"{len(acked)} writes were acknowledged; the old member voted: {resumed}; a read gets {c.call('GET', '/v1/tables/t/rows').text[:400]}")


main(case)
