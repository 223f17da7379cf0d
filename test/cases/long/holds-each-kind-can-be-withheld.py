# takes: 150
# seconds: 900
"""docs/recovery.md: harm to an object "fails the reads that need it, and never gives wrong rows". Each kind is withheld in turn."""
from _kinds import Trial, harm_each_kind
from harness import main

main(lambda: harm_each_kind(Trial.withhold))
