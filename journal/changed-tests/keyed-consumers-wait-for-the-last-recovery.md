# The keyed history's consumers wait for the last recovery

`mixed-history-keyed` demands that a group gets every change. Its consumers gave up 15 s after the load's planned end, even if a fault went on.
With seed 10211 the last restore ended 12 s after that, so they had 3 s to join and to read, and the run failed.

The 15 s now begin when the last fault has ended. The faults, the load and the demand are the same.

Not yet checked by someone who did not write the change.
