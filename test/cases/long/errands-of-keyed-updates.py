# needs: readers
# seconds: 700
"""P160: DuckDB adds 1 to a key's count again and again, while depots set it to 0 under a new name. So each change of the engine's must follow from the
change before it, or it has replaced a write that it had not read. parts/_errands_run.py says what an errand is."""
from _counted_keys import counted_keys
from _errands_run import play
from harness import main

main(lambda: play([counted_keys], [], more_flags="--store-latency 10ms"))
