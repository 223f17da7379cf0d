"""Builds a small program with this checkout's Go client."""
import json
import os
import pathlib
import subprocess


def build(source: str) -> str:
    scratch = pathlib.Path(os.environ["TMPDIR"])
    (scratch / "main.go").write_text(source)
    (scratch / "overlay.json").write_text(json.dumps({"Replace": {os.path.abspath("test/cases/parts/program/main.go"): str(scratch / "main.go")}}))
    subprocess.run(["go", "build", "-overlay", scratch / "overlay.json", "-o", scratch / "program", "./test/cases/parts/program"], check=True)
    return str(scratch / "program")
