"""What the cases share in which one of three members fails while the catalog is full."""
import concurrent.futures, glob, subprocess, tempfile
from harness import *
from _core_tools import first_ack, said


class Full(Cluster):
    """A cluster whose catalog is full of ballast, so that the nodes can free nothing."""

    def __init__(self, directory=None):
        self.tool = tempfile.mkdtemp() + "/ballast"
        subprocess.run(["go", "build", "-o", self.tool, pathlib.Path(__file__).parent / "ballast/main.go"], check=True)
        super().__init__(f"--nodes 3 --catalog-members 3 --catalog-quota {32 << 20}", directory)
        self.members = self.names("catalog")
        self.create("t")
        self.ballast("fill")
        assert all("the catalog is full" in self.append("t", [{"id": 1}], node=n).text for n in self.nodes), "the catalog is not full"

    def ballast(self, verb):
        env = dict(entry.split("=", 1) for entry in self.parts[self.nodes[0]]["env"])
        subprocess.run([self.tool, verb, self.info["catalog"]["endpoints"][0].removeprefix("https://")], env=env, check=True, timeout=120)

    def await_defragmenting(self, member):
        """Returns as soon as the member has begun to copy its file."""
        [snap] = glob.glob(f"{self.directory}/**/{member}/**/snap", recursive=True)
        assert wait_until(lambda: any(name.startswith("db.tmp") for name in os.listdir(snap)), 30, 0), "it was not seen to defragment"

    def expect_recovery(self, seconds, since):
        results = dict(zip(self.nodes, concurrent.futures.ThreadPoolExecutor().map(lambda n: first_ack(self, "t", [n], seconds), self.nodes)))
        for node, (took, last) in results.items():
            print(node, took, *[line[:240] for line in self.log(node).splitlines() if "catalog is full" in line or "was full" in line][-3:], sep="\n  ")
        stuck = {node: said(last)[:60] for node, (took, last) in results.items() if took is None}
        expect(not stuck, f"{seconds} s after {since}, these nodes still refuse writes: {stuck}")
        return f"writes landed after {[round(took, 1) for took, _ in results.values()]} s"
