"""Builds a binary whose clock is wrong. That takes minutes the first time."""
import json
import pathlib
import subprocess
import tempfile


def build_with_wrong_clock(jump):
    """jump is Go code that changes `sec` within time.Now."""
    source = pathlib.Path(subprocess.check_output(["go", "env", "GOROOT"], text=True).strip(), "src/time/time.go")
    folder, line = pathlib.Path(tempfile.mkdtemp()), "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
    imports = '"syscall"\n' if "syscall." in jump else ""
    assert line in source.read_text()
    (folder / "time.go").write_text(source.read_text().replace(line, line + jump).replace('"errors"\n', '"errors"\n' + imports, 1))
    (folder / "overlay.json").write_text(json.dumps({"Replace": {str(source): str(folder / "time.go")}}))
    subprocess.run(["go", "build", "-overlay", folder / "overlay.json", "-o", folder / "turntable", "./cmd/turntable"], check=True)
    return str(folder / "turntable")
