# takes: 60
"""docs/reference/clients.md, on old keys. A table at rest knows a key for long. One checkpoint then lets it lapse, even if no other follows and all nodes crash.
The key is then free once, though the table still has its old landing. Short epochs only compress time."""
from _core_tools import checkpoints, epoch
from harness import Cluster, expect, main, wait_until

KEY_EPOCHS = 82


def case():
    c = Cluster("--nodes 2", epoch_length="200ms")
    c.create("t")

    def send():
        return wait_until(lambda: (reply := c.append("t", [{"id": 1}], key="old")).status == 200 and reply.json(), 60)

    def await_checkpoint(receipt):
        assert wait_until(lambda: checkpoints(c, "t", receipt["version"]), 120)

    first = send()
    await_checkpoint(first)
    landed = epoch(c)
    assert wait_until(lambda: epoch(c) > landed + KEY_EPOCHS + 20, 120)
    expect(send() == first | {"duplicate": True}, "a table at rest does not know its key")
    await_checkpoint(c.append("t", [{"id": 2}]).ok().json())
    c.kill(*c.nodes)
    for node in c.nodes:
        c.start(node)
    assert c.await_ready()
    expect(len(c.rows("t", "?where=id.eq.1")) == 1, "a repeat that was called a duplicate has landed")

    before = epoch(c)
    anew = wait_until(lambda: (receipt := send())["version"] != first["version"] and receipt, 60)
    expect(anew, "the key never lapses on a table that gets no further checkpoint")
    for where in "in the tail", "in the archive":
        again = send()
        print(where, again, epoch(c) - before)
        expect(again == anew | {"duplicate": True} or epoch(c) > before + KEY_EPOCHS, f"the key's new landing is not known {where}")
        await_checkpoint(anew)
    verified = c.cli("verify")
    expect(verified.returncode == 0, f"verify says {verified.stdout} {verified.stderr}")


main(case)
