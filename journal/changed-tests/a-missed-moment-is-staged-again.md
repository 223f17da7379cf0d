# A missed moment is staged again

`a-power-cut-at-a-promotion-stops-the-catalog` pauses two voters in turns, until only the leader's log has a promotion. Once in CI that moment did not come, and the case could not be played. It then held in 8 of 8 runs.

The run took the usual 15 s, so the loop had ended early, and both logs had the promotion. An etcd leader sends an entry before it writes it, so a pause between the two would do that. So would an election of the other voter. All of this is inferred, and was not traced.

The case now starts again with a new cluster if both logs have it, at most twice. That is before the power cut and before any verdict. A promotion that never comes still fails it, and its faults, limits and checks are the same.

**Checked by someone who did not write the change, by reading:** the old case was wrong only in its staging, since Raft may rightly put the entry in both logs. The new one is as strict, and is no rerun until it passes: the fault is played and judged once.
