# fails: `up --catalog-members 3` refuses its own directory after the restore
"""docs/operating.md: run `up` again on the same directory, "and it has all its data". docs/recovery.md, of a local cluster: "If its catalog is damaged, remove `DIR/catalog-*` first."

After those steps, `restore --dir` makes a catalog of one member and does not say so. The command with which the cluster has always been started is then refused."""
import shutil

from harness import Cluster, expect, main


def play(members):
    c = Cluster(f"--nodes 1 --catalog-members {members}")
    c.create("t")
    c.append("t", [{"id": 1}]).ok()
    c.down()
    for folder in c.directory.glob("catalog-*"):
        shutil.rmtree(folder)
    (restored := c.cli("restore")).check_returncode()
    try:
        c.up()
    except FileNotFoundError:
        return "member" in restored.stdout
    assert len(c.rows("t")) == 1
    c.down()
    return True


def case():
    assert play(1)
    expect(play(3), "`up --catalog-members 3` refuses its own directory after the restore")


main(case)
