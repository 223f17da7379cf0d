"""A spreadsheet's last line is "Total", with the sums of its numbers and nothing else. `load` stores it as a row, so every sum over the table is doubled.
It must give what the file without that line gives, or stop with nothing loaded and name the total."""
from _loading import CLEAN, load
from harness import Cluster, expect, main


def case() -> None:
    c = Cluster("--nodes 1")
    got = load(c, "customer,depot,grams\nShell,Leeds,1200\nEsso,York,80\nTotal,Hull,95\n")
    expect(got.values("grams") == [1200, 80, 95], f"with a customer who is called Total, {got}")

    got = load(c, CLEAN + "Total,,,,18830,1258.60,\n")
    expect(got.equals(load(c, CLEAN)) or got.stopped_naming("total"), f"the grams of 4 parcels are {got.values('grams')}: {got}")


main(case)
