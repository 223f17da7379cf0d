# takes: 67
"""P72, P11: three catalog members allow for one lost disk, and all comes back "with no operator".
One member has just begun to copy from the others, and has not heard a leader yet, when a second reboots with its sound disk.
That one counts two running members, takes them for a quorum, and waits for their leader. But one of them cannot vote, so there never is one.
The short pause only fixes the order. If it comes too late, the case shows the other cause (`no available endpoints` in place of `"error":null`)."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--catalog-members 3 --nodes 1")
    c.create("t")
    write(c, "t", *range(10))
    said = lambda words, member="catalog-3": c.log(member).count(words)
    for _ in range(3):
        time.sleep(6)  # etcd changes its members only once they have been connected for 5 s
        copies, servings = said("copying from the others"), said("member is serving")
        reboots = said("member is serving", "catalog-2")
        empty(c, "catalog-3")
        assert wait_until(lambda: said("copying from the others") > copies, 30, 0)
        c.pause("catalog-3")
        c.kill("catalog-2")
        disk = os.stat(c.directory / "catalog-2")
        os.unlink(f"/dev/shm/turntable-catalog-{os.geteuid()}-{disk.st_dev}-{disk.st_ino}")  # as a reboot does
        time.sleep(3)
        c.resume("catalog-3")
        time.sleep(12)  # the rest of the reboot
        c.start("catalog-2")
        expect(wait_until(lambda: c.append("t", [{"id": 1}], timeout=3).status == 200, 45),
               f"45 s after all three members were running again, no write lands; catalog-2 says {c.log('catalog-2').splitlines()[-1][-70:]}")
        assert wait_until(lambda: said("member is serving") > servings, 30)
        # The rebooted one may have to copy in turn. Until it has, the loss of another disk would be the second.
        expect(wait_until(lambda: said("member is serving", "catalog-2") > reboots, 30), "the rebooted member does not serve again")


main(case)
