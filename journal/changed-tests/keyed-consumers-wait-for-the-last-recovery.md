# The keyed history's consumers wait for the last recovery

`mixed-history-keyed` demands that a group gets every change. Its consumers gave up 15 s after the load's planned end, even if a fault went on.
With seed 10211 the last restore ended 12 s after that, so they had 3 s to join and to read, and the run failed.

The 15 s now begin when the last fault has ended. The faults, the load and the demand are the same.

Checked by someone who did not write the change: **as strict in what P147 promises, and looser only in time.**

- The judge still demands every change. If the last fault ends before the load does, the deadline is the same. Otherwise it is later by just the overrun.
- The old deadline was wrong: 3 s is less than the members' 6 s session, and no document promises it. The new test still caught a real stall, with seed 10214.
- Neither form demands progress between faults. In the failed run with seed 10211 the group got nothing after the first fault began, though there were five pauses of 2 to 5 s. That record can't show that it would have recovered. In the run after the change it had every change within 7 s of the last fault.
