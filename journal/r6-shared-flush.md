# A shared writer's flush hid failed writes

**Who found it.** The independent test of the clients. Seven of eight threads were told that lost rows were saved.

**The cause.** A writer had one record of failures, and the first flush to wake cleared it.

**The fix.** A flush fails for every write that it waited for, and for all that was unreported when it began. Python also keeps each thread's failures for that thread. `Close` fails for a failure that another's flush has taken.

Go can't tell goroutines apart, so a `Flush` that begins after another has reported the failure succeeds. Making failures permanent was rejected: a program that sends its rows again until a flush succeeds would double them for ever.

**The tests** are `a-shared-writers-flush-hides-failed-writes`, `TestEveryFlushThatWaitedForAFailedWriteFailsAndSoDoesClose` and `test_another_threads_flush_hides_no_failure`.

**What it costs.** Go's `Close` repeats a failure that the same goroutine has handled.
