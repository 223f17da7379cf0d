"""Compares where lookups run, side by side on eight cores each: where.py steady|lost [DESIGN...]. It needs ./tt."""
import json, os, signal, subprocess, sys, tempfile, time, urllib.request
from concurrent.futures import ThreadPoolExecutor

lost, designs = sys.argv[1] == "lost", sys.argv[2:] or ["all", "zone", "owner", "none"]


def metric(node: dict, name: str) -> float:
    lines = urllib.request.urlopen(node["url"] + "/metrics", timeout=5).read().decode().splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


def run(i: int) -> str:
    with tempfile.TemporaryDirectory(dir=os.environ.get("TMPDIR", "/dev/shm")) as home:
        design, log = designs[i], home + "/log"
        flags = f"""--peak-day --scale 0.04 --tables 100 --depot-tokens=false --tls=false --followers 0 --nodes 9 --zones 3 --cloud --store-profile s3 --plain-rate 0
            --age 12m --warmup 12s --duration 25s --dir {home}/c --json {home}/r.json --node-env TURNTABLE_FINDERS={design} --connections 3000""".split()
        flags += ["--probes=" + ("" if design == "none" else "lookup=800")] + ["--outside-faults"] * lost
        bench = subprocess.Popen(["taskset", "-c", f"{8 * i}-{8 * i + 7}", "./tt", "bench", *flags], stdout=open(log, "w"), stderr=subprocess.STDOUT)
        while bench.poll() is None and "  15 s " not in open(log).read():
            time.sleep(0.2)
        if bench.poll() is not None:
            return open(log).read()[-400:]
        nodes = [p for p in json.load(open(home + "/c/cluster.json"))["processes"] if p["role"] == "node"]
        finders = [n for n in nodes if metric(n, "turntable_finder_tables")]
        held = sum(metric(n, "turntable_lookup_index_bytes") + metric(n, "turntable_read_cache_bytes") for n in nodes) / 2**20
        if lost:
            victim = (finders or nodes)[-1]
            os.kill(victim["pid"], signal.SIGKILL)
            time.sleep(8)
            again = subprocess.Popen(["taskset", "-c", f"{8 * i}-{8 * i + 7}", *victim["argv"]], env=dict(e.split("=", 1) for e in victim["env"]),
                                     stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        bench.wait()
        if lost:
            again.kill()
        if not os.path.exists(home + "/r.json"):
            return open(log).read()[-400:]
        r = json.load(open(home + "/r.json"))
        c, wait = r["counters"], lambda k: "/".join(f"{r['waits'].get(k, {}).get(p, 0):.0f}" for p in ("p50_ms", "p99_ms", "p99.9_ms", "max_ms"))
        failed = [line.split(",")[-1] for line in open(log) if line.startswith("not done")]
        return (f"{design}: {len(finders)} finders, lookups {wait('lookup')}, writes {wait('all')}, cpu {c['node_cpu_seconds'] / 25:.2f}, gets/s {c['gets'] / 25:.0f}, "
                f"zones B/w {c['cross_zone_row_bytes'] / c['writes']:.0f}, peers {c['peer_bytes'] / c['writes']:.0f}, catalog {c['catalog_bytes'] / c['writes']:.0f}, "
                f"cached MiB {held:.0f},{''.join(failed).rstrip()}, violations {r['summary']['violations']}")


print("\n".join(ThreadPoolExecutor(4).map(run, range(len(designs)))))
