"""Promise 1, and "a node that comes back with an old or empty disk catches up before it votes". One of three catalog members has lost its disk, and asks for its vote.
The second is slow to confirm that, and meanwhile a write reaches the new member. The leader commits both, but its word of that reaches neither. It comes back
with an old disk. The new member still counts as copying, so the leader resumes, and elects the second. The new member's sound disk had the write."""
import concurrent.futures
from _durability_parts import *
from harness import *


def table(rules):
    return f"table ip cuts {{ chain output {{ type filter hook output priority 0; {';'.join(rules)}; }}; }}\n"


class Members(Cluster):
    """Members all dial from 127.0.0.1, so a cut between them goes by a group id that each is started with."""

    def start(self, *names):
        for name in names:
            os.setgid(7000 + int(name[-1]) if name.startswith("catalog") else 0)
            super().start(name)
        os.setgid(0)

    def dials(self, a, b):
        return f"meta skgid {7000 + int(a[-1])} ip daddr {self.parts[b]['host']} meta l4proto tcp"

    def deafening(self, a, b):
        """The rules by which b hears no more from a. What b sends on a link that a has opened still arrives."""
        links = subprocess.check_output(["ss", "-Htnp", "dst", self.parts[a]["host"]], text=True).splitlines()
        ports = [line.split()[3].rpartition(":")[2] for line in links if f"pid={self.parts[b]['pid']}," in line]
        return [f"{self.dials(a, b)} ip length > 64 drop", f"{self.dials(b, a)} drop", *(f"ip saddr {self.parts[a]['host']} tcp dport {port} drop" for port in ports)]

    def apply(self, rules):
        subprocess.run(["nft", "-f", "-"], input=table(rules), text=True, check=True)

    def raft_log(self, name):
        with open(min((self.directory / name / "member/wal").glob("*.wal")), "rb") as log:
            return log.read(1 << 19).rstrip(b"\0")


def case():
    c = Members("--catalog-members 3 --nodes 1")
    leader, slow, new = members = c.names("catalog")
    c.create("t")
    c.kill(*members)
    c.start(*members)
    assert wait_until(lambda: all(c.log(m).count("member is serving") == 2 for m in members), 30)
    c.kill(slow)  # The first is to lead, so it gets the best log, and is then needed for a quorum.
    assert wait_until(lambda: c.append("t", [{"id": -1}], timeout=3).status == 200, 30)
    c.pause(new)
    time.sleep(2)
    c.start(slow)
    assert wait_until(lambda: c.log(slow).count("member is serving") == 3, 30)
    c.resume(new)
    stop(c)
    set_flag(c, "--catalog", c.parts[leader]["url"])
    start(c)
    write(c, "t", 0)
    time.sleep(6)  # etcd changes its members only once they have been connected for 5 s
    copy_disk(c, leader, "snapshot")
    empty(c, new)
    assert wait_until(lambda: (c.directory / new / "member/wal").exists(), 40, 0.001)
    c.pause(new)
    write(c, "t", 1)
    for _ in range(300):  # These two are slow in turn, so the promotion waits for the second.
        c.pause(slow)
        c.resume(new)
        time.sleep(0.06)
        c.pause(new)
        time.sleep(0.03)
        if b'"isPromote":true' in c.raft_log(leader):
            break
        c.resume(slow)
        time.sleep(0.06)
        deafen = {m: c.deafening(leader, m) for m in (slow, new)}
    began = time.time()
    in_time(b'"isPromote":true' not in c.raft_log(slow), "both voters' logs have the promotion")
    c.apply(deafen[slow])
    c.resume(new)
    time.sleep(0.03)
    before = len(c.raft_log(new))
    reply = concurrent.futures.ThreadPoolExecutor().submit(c.append, "t", [{"id": 2}], timeout=4)
    assert wait_until(lambda: len(c.raft_log(new)) > before, 0.4, 0.005)
    time.sleep(0.1)
    c.apply(deafen[new])
    c.resume(slow)
    print(f"after {time.time() - began:.2f} s:", reply.result())
    reply.result().ok()
    c.kill(leader)
    time.sleep(2)
    dead = [rule for rule in deafen[slow] + deafen[new] if "dport" in rule]  # The kernel would still deliver what the dead process had sent.
    subprocess.run(["nft", "-f", "-"], input=f"flush ruleset\n{table(dead)}", text=True, check=True)
    swap_disk(c, leader, "newer", "snapshot")
    resumed = wait_until(lambda: "among the best: resuming" in c.log(leader), 15)
    wait_until(lambda: ids(c, "t", timeout=5), 25)
    print(*(f"{m} runs={c.is_running(m)} {c.log(m).splitlines()[-1][:300]}" for m in members + c.nodes), sep="\n")
    got = ids(c, "t", timeout=10)
    expect(2 in (got or []) or not resumed and got is None,
           f"the write of id 2 was acknowledged; the old member voted: {resumed}; a read gets {c.call('GET', '/v1/tables/t/rows', timeout=10).text[:400]}")


main(case)
