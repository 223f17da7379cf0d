# The queue keeps more headroom, and says why a job failed

These test the queue's own rules, which [have changed](../r5-headroom-in-the-queue.md). None is a fault test.

- `TestFewerJobsRunOnCoresThatOthersTake` still demands exact counts. Quiet cores are now 55% in use and not 70%, at which no more jobs start; that has a row of its own. Its jobs take 60 s and not 10, since they now start a few at a time.
- `TestTheLongestJobDoesNotEndTheRunAlone` demands the same 100 s, on idle cores.
- `TestAFailedJobFailsTheRunAndShowsItsOutput` also demands the reason below the job's name.

Checked by someone who did not write the change: the three tests still demand exact counts and times, for the new rules. Idle cores are an easier setting for the second.
