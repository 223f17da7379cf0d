# takes: 162
# needs: readers kafka
# seconds: 420
"""The promises that test/independent/promises.md marks `mixed`. Clients of every kind work at once while nodes, the catalog and the store fail, and all that they
send and get is judged afterwards. Epochs last 1 s at most, which only compresses time, so that erasure and garbage collection run meanwhile.
parts/_mixed_run.py explains SEED and the other variables."""
from harness import main
from _mixed_run import play

main(lambda: play("shared"))
