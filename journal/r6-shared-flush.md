# A shared writer's flush hid failed writes

**Who found it.** The independent test of the clients. Seven of eight threads were told that lost rows were saved.

**The cause.** A writer had one record of failures, and the first flush to wake cleared it.

**The fix.** A flush fails for every write that it waited for, and for all that was unreported when it began. Each thread's failures are also kept for that thread. `Close` fails for a failure that another's flush has taken.

At first Go did not do that, so a `Flush` that began after another had reported the failure succeeded. It now reads the goroutine's id from a stack trace, and remembers the last 16,384 goroutines that had failures. Making failures permanent was rejected: a program that sends its rows again until a flush succeeds would double them for ever.

**The tests** are `a-go-flush-misses-a-failure-that-another-has-reported`, `a-shared-writers-flush-hides-failed-writes`, `TestEveryFlushThatWaitedForAFailedWriteFailsAndSoDoesClose` and `test_another_threads_flush_hides_no_failure`.

**What it costs.** Go's `Close` repeats a failure that the same goroutine has handled, and each write takes a stack trace. That took 2.5 to 2.9 µs in three runs, with a shallow stack on a busy machine.
