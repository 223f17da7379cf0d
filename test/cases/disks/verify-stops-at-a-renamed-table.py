"""docs/recovery.md: `verify` can run beside writers. Tables are renamed, replaced and dropped after it has listed them.
It must check the renamed ones, and must not say "ok" for the dropped one."""
import fcntl, struct, termios
from harness import *


def case():
    c = Cluster("--nodes 1")
    for name in [f"a{n}" for n in range(20)] + ["x_moved", "y_replaced", "z_dropped"]:
        c.create(name)
        c.append(name, [{"id": 1}]).ok()
    # `verify` reads only 16 tables ahead of what it has printed, and this pipe has room for one line.
    out, into = os.pipe()
    filled = os.write(into, b"\n" * (fcntl.fcntl(into, fcntl.F_GETPIPE_SZ) - 150))
    verify = subprocess.Popen([BINARY, "verify", "--dir", c.directory], stdout=into, stderr=subprocess.PIPE, text=True)
    os.close(into)
    assert wait_until(lambda: struct.unpack("i", fcntl.ioctl(out, termios.FIONREAD, bytes(4)))[0] > filled, 120)
    c.call("PATCH", "/v1/tables/x_moved", {"name": "x_new"}).ok()
    c.call("PATCH", "/v1/tables/y_replaced", {"name": "y_new"}).ok()
    c.create("y_replaced")
    c.call("DELETE", "/v1/tables/z_dropped").ok()
    sound = [line.partition(":")[0] for line in os.fdopen(out) if ": ok;" in line]
    errors = verify.stderr.read()
    expect(verify.wait() == 0 and sound[20:] == ["x_new", "y_new"] and "z_dropped: not checked" in errors,
           f"verify exits with {verify.returncode}, ends with {sound[20:]}, and says: {errors}")


main(case)
