# takes: 35
"""The disk of the catalog's leader takes 100 ms for each sync. Unless it hands over, every write waits several times as long."""
from _slow_disk import slow_leader
from harness import main

main(lambda: slow_leader(sync_ms=100, seconds=15))
