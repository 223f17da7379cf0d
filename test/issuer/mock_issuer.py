"""Runs bin/issuer, for the tests of real clients."""

import contextlib
import json
import pathlib
import subprocess
import urllib.request
from collections.abc import Iterator

BINARY = pathlib.Path(__file__).parents[2] / "bin" / "issuer"
SECRET = "s3:cret"


class Issuer:
    """Gives each client JWTs with its id as the subject, and with the scope that it asks for."""

    def __init__(self, url: str, rules: pathlib.Path) -> None:
        self.token_url = url + "/token"
        self.url = url
        self.node_settings = {"TURNTABLE_OIDC_ISSUER": url, "TURNTABLE_OIDC_AUDIENCE": "turntable", "TURNTABLE_OIDC_RULES": str(rules)}

    def granted(self) -> int:
        with urllib.request.urlopen(self.url + "/granted") as answer:
            return int(answer.read())


@contextlib.contextmanager
def running(directory: pathlib.Path, life: int, rules: list[dict[str, object]], *flags: str) -> Iterator[Issuer]:
    """life is in seconds."""
    (directory / "rules.json").write_text(json.dumps(rules))
    with subprocess.Popen([BINARY, "-life", f"{life}s", *flags], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout
        yield Issuer(process.stdout.readline().strip(), directory / "rules.json")
