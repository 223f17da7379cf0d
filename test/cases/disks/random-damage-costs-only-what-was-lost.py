# takes: 95
# needs: readers
# seconds: 600
"""docs/recovery.md: whichever object or catalog disk is lost, damaged or rolled back, a restore names the loss, and keeps every row that still has a copy.
DAMAGE_SEED=N plays another history."""
from _damage import play
from harness import main

main(lambda: play(seed=1))
