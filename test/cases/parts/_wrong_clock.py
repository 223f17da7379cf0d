"""Builds a binary whose clock can be wrong. That takes minutes the first time, so the runner does it once before any case starts."""
import json
import pathlib
import subprocess
import tempfile

JUMP = """always, _ := atoi(alwaysAhead)
sec += int64(always)
text, _ := syscall.Getenv("TEST_JUMP_AFTER_SECONDS")
if after, _ := atoi(text); mono-startNano >= int64(after)*1e9 {
    text, _ = syscall.Getenv("TEST_SECONDS_AHEAD")
    ahead, _ := atoi(text)
    sec += int64(ahead)
}
"""


def clock_jumps(by, after):
    """The environment in which that binary's clock jumps, some seconds after its process has started."""
    return [f"TEST_SECONDS_AHEAD={by}", f"TEST_JUMP_AFTER_SECONDS={after}"]


def build_with_wrong_clock(always_ahead=0, folder=None):
    """Every process of the binary is `always_ahead` seconds ahead. That takes only linking."""
    source = pathlib.Path(subprocess.check_output(["go", "env", "GOROOT"], text=True).strip(), "src/time/time.go")
    folder, line = pathlib.Path(folder or tempfile.mkdtemp()), "func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n"
    assert line in source.read_text()
    (folder / "time.go").write_text(source.read_text().replace(line, line + JUMP).replace('"errors"\n', '"errors"\n"syscall"\n', 1) + "var alwaysAhead string\n")
    (folder / "overlay.json").write_text(json.dumps({"Replace": {str(source): str(folder / "time.go")}}))
    subprocess.run(["go", "build", "-buildvcs=false", f"-ldflags=-X time.alwaysAhead={always_ahead}", "-overlay", folder / "overlay.json",
                    "-o", folder / "turntable", "./cmd/turntable"], check=True)
    return str(folder / "turntable")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        build_with_wrong_clock(folder=scratch)
