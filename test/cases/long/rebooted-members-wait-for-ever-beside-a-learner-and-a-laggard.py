"""P72, P11: all comes back "with no operator". Of five catalog members, one is away while another, whose disk was lost, begins to copy.
Two more reboot with sound disks, and the one that was away returns. It still knows five voters, so the learner is counted as one, and the
rebooted two wait for a quorum that only they can make. All five run, four have sound disks, and the catalog never serves again."""
from _durability_parts import *
from harness import *


def case():
    c = Cluster("--catalog-members 5 --nodes 1")
    c.create("t")
    for n in range(400):  # so that there is something to copy, as in any catalog that is in use
        c.create(f"other_{n}", **{f"a_column_with_the_number_{i}": "long" for i in range(300)})
    servings = lambda: c.log("catalog-5").count("member is serving")
    for _ in range(4):
        time.sleep(6)  # etcd changes its members only once they have been connected for 5 s
        before = servings()
        c.pause("catalog-4")
        c.kill("catalog-5")
        shutil.rmtree(c.directory / "catalog-5")
        c.start("catalog-5")
        copying = wait_until(lambda: any((c.directory / "catalog-5/member/snap").glob("tmp*")), 15, 0.001)  # the leader's database is arriving
        c.kill("catalog-2", "catalog-3", "catalog-4")
        for name in "catalog-2", "catalog-3":
            disk = os.stat(c.directory / name)
            os.unlink(f"/dev/shm/turntable-catalog-{os.geteuid()}-{disk.st_dev}-{disk.st_ino}")  # as a reboot does
        time.sleep(3)
        c.start("catalog-4")
        time.sleep(1)
        c.start("catalog-2", "catalog-3")
        began = time.time()
        landed = wait_until(lambda: c.append("t", [{"id": 1}], timeout=3).status == 200, 45)
        print("copying:", copying, "landed:", landed, *(f"{m} runs={c.is_running(m)} {c.log(m).splitlines()[-1][-260:]}" for m in c.names("catalog")), sep="\n")
        expect(landed, f"{time.time() - began:.0f} s after all five members were running again, no write lands; catalog-2 says {c.log('catalog-2').splitlines()[-1][-70:]}")
        assert wait_until(lambda: servings() > before, 30)


main(case)
