"""docs/security.md: a token does only what its right and its tables allow. One that may append to one table fills the bundled store.
Writes to another table must go on."""
from harness import *


def case():
    directory = pathlib.Path(tempfile.mkdtemp())
    (directory / "store").mkdir()
    (directory / "format").write_text("3\n")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=280m", "disk", directory / "store"], check=True)
    c = Cluster("--nodes 1", directory=directory)
    c.create("theirs"), c.create("other")
    token = c.new_token("depot", "append", tables=["theirs"])
    noise = lambda size: [{"id": 1, "val": os.urandom(size).hex()}]
    c.append("other", noise(2_000_000)).ok()
    assert any(c.append("theirs", noise(1_000_000), token=token).status != 200 for _ in range(100)), "the token was never refused"
    reply = c.append("other", noise(2_000_000))
    expect(reply.status == 200, f"a write to the other table gets {reply.status} {reply.text[:200]}")


main(case)
