# takes: 60
"""The disk of the catalog's leader takes 500 ms for each sync, under 300 writes a second. Its heartbeats still beat the election
timeout, so unless it hands over, writes nearly stop and healthy nodes are evicted."""
from _slow_disk import slow_leader
from harness import main

main(lambda: slow_leader(sync_ms=500, seconds=40))
