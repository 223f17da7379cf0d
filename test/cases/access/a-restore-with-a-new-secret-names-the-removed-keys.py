"""docs/reference/tables.md: the digests of removed keys need a key that the store has only sealed.

They must outlive a change of the secret and a lost catalog. A restore that has neither a backup nor the last secret must say what it forgets."""
import shutil

from _durability_parts import keys
from _keyed_common import create_keyed
from harness import Cluster, expect, main, wait_until


def case() -> None:
    c = Cluster("--nodes 1", epoch_length="500ms")
    create_keyed(c, "t")
    c.append("t", [{"id": 1, "at": 5, "_turntable_deleted": True}]).ok()
    assert wait_until(lambda: any(v["kind"] == "settle" for v in c.versions("t")), 60)

    def change_secret(digit: str) -> None:
        c.new_token("depot-" + digit, "read")  # Its answer waits for the settings log.
        assert wait_until(lambda: len({key.rsplit("-", 1)[1].split(".")[0] for key in keys(c, "settings/")}) == 1, 90), "the log has several signers"
        c.down()
        shutil.copy(c.directory / "secret", c.directory / "previous")
        (c.directory / "secret").write_text(digit + "0123456789abcdef" * 4)

    def is_remembered() -> bool:
        c.up()
        c.append("t", [{"id": 1, "at": 4}]).ok()
        return not c.rows("t")

    change_secret("1")
    expect(is_remembered(), "a change of the secret has forgotten the removal")

    change_secret("2")
    shutil.rmtree(c.directory / "catalog-1")
    c.cli("restore", "--previous-secret-file", c.directory / "previous").check_returncode()
    expect(is_remembered(), "a restore with the former secret has forgotten the removal")

    change_secret("3")
    shutil.rmtree(c.directory / "catalog-1")
    refused = c.cli("restore")
    expect(refused.returncode != 0 and "which keys have been removed" in refused.stderr, f"a restore without the former secret said: {refused.stderr}")
    c.cli("restore", "--accept-loss").check_returncode()
    expect(not is_remembered(), "the store alone tells that the key was removed")


main(case)
