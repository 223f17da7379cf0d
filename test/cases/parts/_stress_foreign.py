"""A new cluster on a store that we did not write. TEST_WEED or TEST_MINIO names its program."""
import os
import shutil

from _durability_parts import s3, start
from harness import Cluster, wait_until

ADDRESS = "127.0.0.1:9000"


def cluster_on(kind, flags):
    """`kind` is weed, minio or bundled. The store has its default settings."""
    c = Cluster(flags)
    if kind == "bundled":
        return c
    catalog, keys, old = c.names("catalog"), c.info["store"], c.parts["store"]["url"]
    c.kill(*c.nodes, *catalog, "store")
    for name in [*catalog, "store"]:
        shutil.rmtree(c.directory / name)
    (disk := c.directory / "store").mkdir()
    aws = [f"AWS_ACCESS_KEY_ID={keys['access_key']}", f"AWS_SECRET_ACCESS_KEY={keys['secret_key']}", "AWS_EC2_METADATA_DISABLED=true"]
    words, env = {
        "minio": (f"server --address {ADDRESS} {disk}",
                  [f"MINIO_ROOT_USER={keys['access_key']}", f"MINIO_ROOT_PASSWORD={keys['secret_key']}", "MINIO_BROWSER=off", "MINIO_UPDATE=off"]),
        "weed": ((f"server -dir={disk} -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.volumeSizeLimitMB=256 -volume.max=32 "
                 f"-volume.minFreeSpace=100MiB -filer.localSocket={disk}/f.sock -s3 -s3.port=9000 -s3.localSocket={disk}/s.sock"), aws),
    }[kind]
    program = os.environ.get(f"TEST_{kind.upper()}") or os.path.abspath(f"bin/foreign-{kind}")
    c.parts["store"].update(url=f"http://{ADDRESS}", host="127.0.0.1", argv=[program, *words.split()], env=[f"HOME={c.directory}", *env])
    c.start(*catalog, "store")

    def has_bucket():
        try:
            return s3(c, "PUT", "/turntable")[0] in (200, 409) and s3(c, "PUT", "/turntable/first", b"x")[0] == 200
        except OSError:
            return False

    assert wait_until(has_bucket, 90, 0.5), c.log("store")[-600:]
    s3(c, "DELETE", "/turntable/first")
    for name in c.nodes:
        c.parts[name]["argv"] = [word.replace(old, f"http://{ADDRESS}") for word in c.parts[name]["argv"]]
        c.parts[name]["env"] += aws
    start(c)
    return c
