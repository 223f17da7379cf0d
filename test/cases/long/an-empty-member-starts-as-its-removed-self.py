"""P72: a member with an empty disk returns with no operator. The first of five members is cut off from three others, but not from the one that returns.
etcd takes its id from the first member that answers, which has not heard of the replacement. So the empty member starts as its removed self, and ends."""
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
    behind, *others, lost = members = c.names("catalog")
    c.create("t")
    c.kill(*members)
    for m in members:
        c.start(m)
    assert wait_until(lambda: all(c.log(m).count("member is serving") == 2 for m in members), 30)
    c.kill(lost)
    c.part([behind], others)
    time.sleep(10)
    shutil.rmtree(c.directory / lost)
    ends = []
    while len(ends) < 3 and c.log(lost).count("member is serving") == 2:
        c.start(lost)
        assert wait_until(lambda: not c.is_running(lost) or c.log(lost).count("member is serving") == 3, 40)
        if not c.is_running(lost):
            ends.append(c.log(lost).splitlines()[-1][:200])
    c.heal()
    if not c.is_running(lost):
        time.sleep(3)
        c.start(lost)
    print("it serves after the cut:", wait_until(lambda: c.log(lost).count("member is serving") == 3, 30))
    expect(not ends, f"it ended by itself {len(ends)} times: {set(ends)}")


main(case)
