# A restore named a rule that was long off

**Who found it.** `TestARuleThatARestoreTurnedOffStaysOff`, which is also the test of the fix. A second restore advised confirming a rule that the first had turned off and printed.

**The cause.** A restore prints the rules that an earlier one turned off, in case that was cut short. It did so whenever the table had had no version since, which is also true of a table at rest.

**The fix.** It does so only if no node has left a marker since that restore.

**What it costs.** Nothing.
