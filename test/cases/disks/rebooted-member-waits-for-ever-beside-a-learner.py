# takes: 56
"""P72, P11: three catalog members allow for one lost disk, and all comes back "with no operator".
One member is copying from the others after its disk was lost. A second one reboots with its sound disk (or comes up in a new container).
The copying member never notices that its leader has gone, and goes on saying that it has one. So the rebooted member waits for a quorum
that only it can make. All three run, two have sound disks, and the catalog never serves again."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--catalog-members 3 --nodes 1")
    c.create("t")
    for n in range(400):  # so that there is something to copy, as in any catalog that is in use
        c.create(f"other_{n}", **{f"a_column_with_the_number_{i}": "long" for i in range(300)})
    servings = lambda: c.log("catalog-3").count("member is serving")
    for _ in range(4):
        time.sleep(6)  # etcd changes its members only once they have been connected for 5 s
        before = servings()
        c.kill("catalog-3")
        shutil.rmtree(c.directory / "catalog-3")
        c.start("catalog-3")
        assert wait_until(lambda: any((c.directory / "catalog-3/member/snap").glob("tmp*")), 30, 0.001)  # the leader's database is arriving
        c.kill("catalog-2")
        disk = os.stat(c.directory / "catalog-2")
        os.unlink(f"/dev/shm/turntable-catalog-{os.geteuid()}-{disk.st_dev}-{disk.st_ino}")  # as a reboot does
        time.sleep(3)
        c.start("catalog-2")
        began = time.time()
        expect(wait_until(lambda: c.append("t", [{"id": 1}], timeout=3).status == 200, 45),
               f"{time.time() - began:.0f} s after all three members were running again, no write lands; catalog-2 says {c.log('catalog-2').splitlines()[-1][-70:]}")
        assert wait_until(lambda: servings() > before, 30)


main(case)
