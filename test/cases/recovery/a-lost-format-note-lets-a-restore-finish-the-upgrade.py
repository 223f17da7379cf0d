"""docs/operating.md: until finish-upgrade, the earlier release can be put back. A cluster of format 5 loses its catalog, and the store its
note of the format. This build's restore must not finish the upgrade unasked. Either way out that it names must keep the row."""
import harness
from _durability_parts import (
    ids,
    keys,
    lose,
    lose_catalog,
    must,
    put,
    start,
    stop,
    tool,
    write,
)
from _known_builds import THIS, build
from harness import Cluster, expect, main


def play(accept):
    build("143dcc3b")
    c = Cluster("--nodes 1")
    c.create("t")
    write(c, "t", 1)
    assert harness.wait_until(lambda: any("." in key for key in keys(c, "rollback-markers/")), 30), "no marker has a count"
    c.cli("backup", c.directory / "backup").check_returncode()
    stop(c, *c.nodes)
    for key in keys(c, "formats/"):
        lose(c, key)
    lose_catalog(c)

    refused = tool(c, "restore", "backup")
    expect(refused.returncode != 0 and "formats/5" in refused.said, f"the restore said: {refused.said}")
    if accept:
        expect("lost its note of the format" in must(tool(c, "restore", "backup", "--accept-loss")).said, "the restore did not name the rise")
        c.parts[c.nodes[0]]["argv"][0] = THIS
    else:
        put(c, "formats/5", b"")
        said = tool(c, "restore", "backup").said  # That release's markers have no date.
        expect(said.count("\n  - ") == 1 and "nothing shows until when" in said, f"with the note back, the restore said: {said}")
        expect("lost its note" not in must(tool(c, "restore", "backup", "--accept-loss")).said, "the restore has not used the note")
    start(c)
    expect(ids(c, "t") == [1], "the row is lost")
    c.down()


main(lambda: play(False) or play(True))
