# A flood's waiters shared one turn

**Found by** `TestASlowedTableTakesItsRateFairlyAndHoldsUpNoOther`, which failed in CI and in 2 of 300 more runs. Another token's write waited 240 or 400 ms behind a flood, where 200 are allowed. Its clock is virtual, so the machine's load was not the cause.

**The cause.** In `sys/limit`, a waiter's turn lies as far ahead as its client holds or waits for. A waiter that times out and asks again leaves that amount as it was. So all that did so between two grants got the same turn, and once it had come, any other client waited for all of them. Every limit of a node had this.

**The fix.** When a waiter has been served, those with its client and its turn get later turns, one each. With only one client nothing changes.
Remembering each token's last turn would also keep them apart. But its turns would then run ahead with each timeout, and among equal tokens an unlucky one would starve.

**The test** is `TestWaitersThatAskAgainDoNotHoldUpAnotherToken`. The first test is unchanged, and passed 1,500 of 1,500 runs.

**The cost** is a comparison for each grant, and a move in the heap for each waiter that shared a turn. It was not timed.
