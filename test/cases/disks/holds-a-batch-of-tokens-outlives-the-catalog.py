"""docs/security.md: tokens that were made together are like any others. Some are made before a backup and some after it, some of each are revoked,
and a name is used again. The catalog is lost and restored: from the backup, and from the store alone after a change of the secret."""
import json
import shutil

from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 2", groups=16)
    c.create("t")
    c.append("t", [{"id": 1}]).ok()

    def make(*names: str, by: str | None = None) -> dict[str, str]:
        made = c.call("POST", "/v1/tokens", json.dumps([{"name": name, "right": "admin"} for name in names]).encode(), token=by).ok().json()
        return {token["name"]: token["token"] for token in made}

    def restore(*args: object) -> None:
        shutil.rmtree(c.directory / "catalog-1")
        done = c.cli("restore", *args)
        expect(done.returncode == 0, done.stderr)
        c.up()
        working = sorted(name for name, token in tokens.items() if c.call("GET", "/v1/tables/t", token=token).status == 200)
        expect(working == ["later", "reused", "saved"], f"after a restore with {args}, the tokens {working} work")
        expect(c.call("POST", "/v1/tokens", {"name": "saved", "right": "read"}).status == 409, "a name can be taken twice")

    tokens = make("saved", "removed", "stolen")
    tokens |= make("loot", "more-loot", by=tokens["stolen"])
    c.cli("backup", c.directory / "backup").check_returncode()
    tokens |= make("later", "brief")
    for name in ("removed", "brief", "stolen?made=revoke"):
        c.call("DELETE", f"/v1/tokens/{name}", node=1).ok()
    tokens["reused"] = make("removed")["removed"]
    c.kill(*c.nodes)
    c.down()
    restore(c.directory / "backup")
    make("after-the-restore")

    c.down()
    shutil.copy(c.directory / "secret", c.directory / "previous")
    (c.directory / "secret").write_text("1" + "0123456789abcdef" * 4)
    restore("--previous-secret-file", c.directory / "previous")


main(case)
