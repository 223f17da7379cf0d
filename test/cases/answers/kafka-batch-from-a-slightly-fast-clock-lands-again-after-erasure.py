# needs: kafka
"""Like kafka-batch-from-a-fast-clock-lands-again-after-erasure, which has the control. Here the timestamp lies between the drop and the repeat."""
from _fast_clock import repeat
from harness import expect, main

main(lambda: expect(not repeat(5), "the repeat landed in the new table"))
