# A missed moment is staged again

`a-power-cut-at-a-promotion-stops-the-catalog` pauses two voters in turns, until only the leader's log has a promotion. Once in CI that moment did not come, and the case could not be played. It then held in 8 of 8 runs.

The run took the usual 15 s, so the loop had ended early, and both logs had the promotion. An etcd leader sends an entry before it writes it, so a pause between the two would do that. So would an election of the other voter. All of this is inferred, and was not traced.

The case now starts again with a new cluster if both logs have it, at most twice. That is before the power cut and before any verdict. A promotion that never comes still fails it, and its faults, limits and checks are the same.

**Checked by someone who did not write the change, by reading:** the old case was wrong only in its staging, since Raft may rightly put the entry in both logs. The new one is as strict, and is no rerun until it passes: the fault is played and judged once.

## One rule for all such cases

`an-old-disk-that-knows-three-voters-is-elected` then failed in the same way, as the only failure of a full CI. It pauses two members in turns, until one voter's log has a removal and another's has not. Both had it.
That happens if the first is slow to write it, so that the other's turn comes. A copy that pauses the first during that turn missed the moment in 5 of 5 runs. The case itself held in 16 of 16 at a load of about 100 on 32 cores.

So the first fix had mended one case of four. Now a case calls `in_time` where it finds that the moment has passed, and the runner stages it anew in fresh namespaces, five times in all at most.
That replaces the first case's own three tries. `a-promoted-member-that-has-not-heard-is-outvoted` and `a-learner-that-is-ahead-after-a-power-cut-stops-the-catalog` check the same kind of moment, and call it too.
Each condition is the one that the case asserted before. A wait that runs out still fails a case at once, and so does any verdict.

With the copy, a miss in every try ended as `ERROR`, and a miss in the first try alone held in the second. A case that showed a bug was played once.

**Checked by someone who did not write the change, by reading:** the old cases were wrong only in their staging, and the new ones are as strict. No verdict is played again.
A log with no removal or with three would have been staged anew too, so that is an `assert` again.
