"""docs/recovery.md: a restore brings back every token, namespace and setting. One token and one namespace are made before the backup, one after it,
and one is removed after it. A token's name is used again. The nodes crash, and the catalog is lost and restored: first from the backup,
then from the store alone after a change of the secret, and then together with another change."""
import shutil

from _durability_parts import keys
from harness import Cluster, expect, main, wait_until

NAMESPACES = "/iceberg/rw/v1/namespaces"


def case():
    c, tokens = Cluster("--nodes 2", groups=16), {}
    c.create("t")

    def make(name):
        tokens[name] = c.new_token(name, "read")
        c.call("POST", NAMESPACES, {"namespace": [name], "properties": {"owner": name}}).ok()

    def change_secret(digit):
        shutil.copy(c.directory / "secret", c.directory / "previous")
        (c.directory / "secret").write_text(digit + "0123456789abcdef" * 4)

    def restore(*args):
        shutil.rmtree(c.directory / "catalog-1")
        done = c.cli("restore", *args)
        expect(done.returncode == 0, done.stderr)
        c.up()
        working = sorted(name for name, token in tokens.items() if c.call("GET", "/v1/tables/t", token=token).status == 200)
        expect(working == ["later", "reused", "saved"], f"after a restore with {args}, the tokens {working} work")
        found = {name: c.call("GET", f"{NAMESPACES}/{name}").ok().json()["properties"].get("owner") for name, in c.call("GET", NAMESPACES).ok().json()["namespaces"]}
        expect(found == {"default": None, "later": "later", "saved": "saved"}, f"after a restore with {args}, the namespaces are {found}")

    c.append("t", [{"id": 1}]).ok()
    make("saved"), make("removed")
    c.cli("backup", c.directory / "backup").check_returncode()
    make("later")
    c.call("DELETE", NAMESPACES + "/removed").ok()
    c.call("DELETE", "/v1/tokens/removed").ok()
    tokens["reused"] = c.new_token("removed", "read")
    c.kill(*c.nodes)
    c.down()
    restore(c.directory / "backup")

    def signers():
        return {key.rsplit("-", 1)[1].split(".")[0] for key in keys(c, "settings/")}

    former = signers()
    c.down()
    change_secret("1")
    c.up()
    assert wait_until(lambda: not former & signers(), 30)
    c.down()
    restore()

    c.down()
    change_secret("2")
    restore("--previous-secret-file", c.directory / "previous")


main(case)
