# Retention stood still while the nodes kept restarting

**How it showed.** In [check 3](r4-35-checks.md), with seed 43505, all nodes restarted every 12 s or so, and rows outlived their retention by two minutes (P44).
Three nodes with epochs of 10 s that restart every 4.6 s show it at once: an old row stayed for all 42 s, and went 6.4 s after the last start.

**The cause.** An owner looks for expired rows only when it polls its tables. Its first poll came at a fixed time after its start, which follows from its name:
25, 20 and 26 s for `node-1` to `node-3`. A node that lived for less never polled.

**The fix.** A node also polls as soon as it is active. With that, the row was gone after the first restart.

**The cost.** Each start reads the node's heads once more, and looks for expired rows up to an epoch sooner. When a whole cluster starts, the first nodes to join own more tables for a moment,
so some looks and checkpoints may be made twice. That was not measured.

**The test.** `TestRetentionIsAppliedByANodeThatKeepsRestarting`.

**The attack on that fix** found three faults, each shown in virtual time by a test that fails on it.

- **A starting cluster checkpointed its tables several times over.** The first nodes to join noted the tails of tables that they owned only for a moment, and a node makes such a checkpoint even after it has lost the table.
  With 48 nodes that joined 200 ms apart and 400 busy tables, maintenance made 3,328 PUTs in 200 s, where it had made 754. In the worst minute that was half of a `--put-budget` of 60. (`TestTheFirstNodeToJoinCheckpointsNoTableOfThoseThatFollow`)
- **A young node passed over the tables that it inherited** when a peer left, as in a rolling restart. (`TestAYoungNodeAppliesTheRetentionOfTablesThatItInherits`)
- **A poll that failed was not repeated.** (`TestAYoungNodeTriesAgainToApplyRetention`)

So for its first epoch as a member, a node now tends only its own tables' retention and erasure, once in each view and at most once a second. That run again makes 754 PUTs.
It looks for expired rows 3,042 times, where it looked 1,137 times before either fix. No row had expired in it: a node that does find some still checkpoints that table. None of this was measured on real processes.

The same runs showed that [no epoch ended](r4-34-epochs-stood-still.md) while no node lived for a whole one.

**A second attack** found that [the first node to return could expire young rows](r4-34-first-node-to-return-expired-young-rows.md). Also, an expiry that failed was not repeated in its view, as when it had waited for the clocks of dead members.
It is now, for one more read of the heads, at most once a second in that first epoch (`TestAYoungNodeRepeatsALookForExpiredRowsThatFailed`).
