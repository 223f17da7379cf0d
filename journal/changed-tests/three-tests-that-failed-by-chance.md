# Three tests that failed by chance

## `TestATableAtSteadyLoadStaysLevel`

It failed with a growth of 1.26, where 1.25 is allowed. The table was level. Over 900 epochs no kind of object grew, in two runs of this build and two of `143dcc3b`. The test had two faults.

- **Its load was not steady.** Each write waited for the one before and for the samples. On a busy machine it fell 43 epochs behind in the second window, and caught up in the third. Now each epoch's write and sample run by themselves.
- **Its windows were too short for the rewrites' scatter.** With the first fault mended, one of three runs still reached 1.25. In those four long runs, the ratio of any two neighbouring windows was 0.83 to 1.28 for 150 epochs, and 0.84 to 1.09 for 250. They now have 250.

The limits and each epoch's rows are the same. Longer windows catch slower growth. Four runs on a crowded machine gave 0.93 to 1.10. The test takes about 40 s longer.

## `TestManyTokensMadeThroughAllNodesAtOnce`

It failed on a crowded machine with `token_exists`, and with `token_not_found`. Those are what a repeat gets after an attempt that has landed without an answer, as `CreateToken` says. With the catalog paused three times for 2.2 s, it failed with `revocation_not_noted`.

It now settles such a change, but only if its transport has seen an attempt of that very call end in an error or a 504. It also repeats a request that gets 503. Every check of the tokens is the same.
**It is looser in one way:** up to 240 of about 23,000 requests may need that, where none might. With those pauses, two runs passed with 14 and 26.

## `a-learner-counts-towards-a-rebooted-members-quorum`

It [failed in 1 run of 48](../r5-a-copying-member-gave-up.md), since its next round took a disk while the rebooted member was still copying. Three members allow for one lost disk, and [no more is possible](../r6-the-last-listed-stalls.md).
Each round now also demands that the rebooted member serves again within 30 s. Nothing else has changed. Three runs held.

## Checked by a second reader

- **The level table:** as strict. The limits and rows are the same, and the load is steadier.
- **The learner:** as strict within the promise, with one more demand. A next round no longer begins while the rebooted member copies.
- **The tokens: not as strict.** Every token is checked as before, and each excused answer is one that the manual allows. But the test has no fault, and it excuses up to 240 such answers without showing that the catalog stood still.
  So a node that gave a needless 503 or 504 to one request in a hundred would now pass. To be as strict, it would have to probe the catalog itself, and excuse only the requests that met a stall.

So the change to the tokens' test was undone, and it is as it was. It can still fail on a machine whose catalog stands still for seconds.
