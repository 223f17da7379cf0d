# seconds: 600
"""docs/operating.md: a further node of this build joins running nodes of 4b71e2c3. Beside those of earlier releases it exits, and leaves them working."""
from _known_builds import THIS, build
from harness import Cluster, expect, main, wait_until


def case():
    for commit, admitted in ("08d015a", False), ("52f489f5", False), ("143dcc3b", False), ("4b71e2c3", True):
        build(commit)
        c = Cluster("--nodes 2")
        c.create("t")
        c.append("t", [{"id": 1}]).ok()
        argv = [THIS, *c.parts["node-1"]["argv"][1:]]
        for flag, value in ("--name", "new"), ("--listen", "127.0.0.1:7990"), ("--peer-listen", "127.0.0.1:7991"), ("--kafka-listen", "127.0.0.1:7992"):
            argv += [flag, value]
        c.parts["new"] = {**c.parts["node-1"], "name": "new", "url": "http://127.0.0.1:7990", "argv": [*argv, "--advertise", "127.0.0.1"]}
        c.start("new")
        assert wait_until(lambda c=c: not c.is_running("new") or c.await_ready("new", seconds=0), 30), c.log("new")
        refused = not c.is_running("new")
        assert not refused or "has left it as it was" in c.log("new"), c.log("new")
        expect(refused != admitted, f"beside {commit}, the node was {'refused' if refused else 'admitted'}")
        expect(len(c.rows("t", node="new" if admitted else 0)) == 1, "the row is gone")
        expect(admitted or "Stop every node" in c.log("new"), f"it does not say what to do: {c.log('new')}")
        expect(c.append("t", [{"id": 2}]).status == 200, f"the nodes of {commit} take no more writes")
        c.down()


main(case)
