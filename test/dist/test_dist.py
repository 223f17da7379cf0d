"""Uses what `make dist` has put into bin/dist as someone would who has no checkout.

The image is read and unpacked by skopeo and umoci, which share no code with what wrote it. It then runs in a chroot, and not under a container runtime.
"""

import json
import os
import re
import shlex
import ssl
import struct
import subprocess
import venv
import zipfile

import pytest
from test_readme import ROOT, blocks, first_terminal, play

DIST = ROOT / "bin" / "dist"
VERSION = re.search(r'^version = "(.*)"$', (ROOT / "python" / "pyproject.toml").read_text(), re.MULTILINE)[1]
WHEEL = f"turntable-{VERSION}-py3-none-any.whl"
ARCH = {"x86_64": "amd64", "aarch64": "arm64"}[os.uname().machine]
# How a program for each platform begins: ELF has its machine at byte 18, and Mach-O at byte 4.
HEADERS = {
    "linux-amd64": ("<4s14xH", (b"\x7fELF", 62)),
    "linux-arm64": ("<4s14xH", (b"\x7fELF", 183)),
    "darwin-amd64": ("<II", (0xFEEDFACF, 0x1000007)),
    "darwin-arm64": ("<II", (0xFEEDFACF, 0x100000C)),
}
IMAGES = {arch: f"turntable-{VERSION}-linux-{arch}.image.tar" for arch in ("amd64", "arm64")}


def output(*command, **options):
    return subprocess.check_output(command, text=True, **options)


def assert_is_for(platform, program):
    layout, header = HEADERS[platform]
    assert struct.unpack_from(layout, program.read_bytes()) == header


def unpack_archive(platform, into):
    name = f"turntable-{VERSION}-{platform}"
    output("tar", "-xzf", DIST / f"{name}.tar.gz", "-C", into)
    return into / name


def unpack_image(arch, into):
    """Returns the image's files, and the process that a runtime would start in them."""
    output("skopeo", "--insecure-policy", "--tmpdir", into, "copy", f"docker-archive:{DIST / IMAGES[arch]}:turntable:{VERSION}-{arch}", "oci:layout:image", cwd=into)
    output("umoci", "unpack", "--image", "layout:image", "bundle", cwd=into)
    return into / "bundle" / "rootfs", json.loads((into / "bundle" / "config.json").read_text())["process"]


def play_the_readme(program, start_with, directory, home, monkeypatch):
    """Runs the README's blocks with a released program in place of the checkout's. start_with stands for it in the first."""
    start, *steps = (block.replace("go run ./cmd/turntable", "turntable") for block in blocks("README.md") if block != "make test\n")
    assert start.startswith("turntable up") and not any("./cmd" in step for step in steps)
    monkeypatch.setenv("PATH", str(program.parent), prepend=os.pathsep)
    play(start.replace("turntable", start_with, 1), steps, directory, home)


def test_the_checksums_cover_the_whole_release():
    files = {WHEEL, *IMAGES.values(), *(f"turntable-{VERSION}-{platform}.tar.gz" for platform in HEADERS)}
    assert {path.name for path in DIST.iterdir()} == files | {"SHA256SUMS"}
    assert set(output("sha256sum", "--check", "--strict", "SHA256SUMS", cwd=DIST).splitlines()) == {f"{name}: OK" for name in files}


@pytest.mark.parametrize("platform", HEADERS)
def test_an_archive_has_its_platforms_program_and_the_licences(platform, tmp_path):
    folder = unpack_archive(platform, tmp_path)
    assert list(tmp_path.iterdir()) == [folder]
    assert_is_for(platform, folder / "bin" / "turntable")
    for name in "LICENSE", "deploy/systemd/turntable@.service":
        assert (folder / name).read_bytes() == (ROOT / name).read_bytes()
    linked = set(re.findall(r"^\tdep\t(\S+)", output("go", "version", "-m", folder / "bin" / "turntable"), re.MULTILINE))
    assert linked and linked == set(re.findall(r"^==== (\S+)@", (folder / "THIRD-PARTY-LICENSES").read_text(), re.MULTILINE))


def test_the_readme_works_from_the_archive(tmp_path, monkeypatch):
    program = unpack_archive(f"linux-{ARCH}", tmp_path) / "bin" / "turntable"
    commit = output("git", "rev-parse", "HEAD", cwd=ROOT).strip()
    assert output(program, "version", cwd=tmp_path).startswith(f"turntable {VERSION} (commit {commit}")
    (empty := tmp_path / "empty").mkdir()
    play_the_readme(program, "turntable", empty, tmp_path, monkeypatch)


@pytest.mark.parametrize("arch", IMAGES)
def test_an_image_has_its_platforms_program_and_root_certificates(arch, tmp_path):
    described = json.loads(output("skopeo", "inspect", f"docker-archive:{DIST / IMAGES[arch]}"))
    assert (described["Os"], described["Architecture"], described["Labels"]["org.opencontainers.image.version"]) == ("linux", arch, VERSION)
    root, _ = unpack_image(arch, tmp_path)
    assert_is_for(f"linux-{arch}", root / "usr/local/bin/turntable")
    assert (root / "licenses/LICENSE").read_bytes() == (ROOT / "LICENSE").read_bytes()
    roots = ssl.create_default_context(cafile=root / "etc/ssl/certs/ca-certificates.crt").get_ca_certs()
    assert any((("commonName", "Amazon Root CA 1"),) in each["subject"] for each in roots)  # S3's


def test_the_readme_works_from_the_image(tmp_path, monkeypatch):
    root, process = unpack_image(ARCH, tmp_path)
    user, (entrypoint, *_) = process["user"], process["args"]
    assert user["uid"] != 0 and user["gid"] != 0
    # A runtime would give it these too. The mounts are in a namespace of its own, and end with it.
    script = f"""
        cd {shlex.quote(str(root))}
        mkdir -p proc dev/shm && touch dev/null
        mount -t proc proc proc && mount -t tmpfs shm dev/shm && mount --bind /dev/null dev/null
        exec env -i {shlex.join(process["env"])} TURNTABLE_BASE_PORT="$TURNTABLE_BASE_PORT" "$(command -v unshare)" \\
            --root . --wd {process["cwd"]} --setgid {user["gid"]} --setuid {user["uid"]} {entrypoint} "$@"
    """
    contained = shlex.join(["unshare", "--mount", "bash", "-euc", script, "container"])
    # The second terminal is outside, since the image has no shell, curl or DuckDB.
    data = root / process["cwd"].lstrip("/")
    play_the_readme(root / "usr/local/bin/turntable", contained, data, tmp_path, monkeypatch)
    assert (data / "turntable-data").stat().st_uid == user["uid"]
    assert [path.stat().st_uid for path in (root / "tmp").iterdir()] == [user["uid"]], "the locks on ports should show that /tmp is writable"


def test_the_wheel_works_in_a_fresh_environment(tmp_path):
    assert any(name.endswith("/LICENSE") for name in zipfile.ZipFile(DIST / WHEEL).namelist())
    venv.create(tmp_path / "venv", with_pip=True)
    python = [tmp_path / "venv" / "bin" / "python", "-I"]
    output(*python, "-m", "pip", "install", "--quiet", DIST / WHEEL, cwd=tmp_path)
    program = unpack_archive(f"linux-{ARCH}", tmp_path) / "bin" / "turntable"
    job = """if True:
        import turntable
        db = turntable.Client.local()
        db.create_table("parcels", {"parcel": "string", "grams": "int"}, required=["parcel"])
        db.append("parcels", [{"parcel": "P1", "grams": 1200}])
        print(db.read("parcels").to_pylist())
    """
    with first_terminal(f"{shlex.quote(str(program))} up", tmp_path):
        assert output(*python, "-c", job, cwd=tmp_path) == "[{'parcel': 'P1', 'grams': 1200}]\n"
