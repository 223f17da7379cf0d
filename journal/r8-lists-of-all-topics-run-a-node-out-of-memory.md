# Lists of all topics ran a node out of memory

**Found by** the independent tests of limits, and of tokens.

**How it showed.** 300 clients listed 10,000 tables at once, and a node of 1 GiB took 5 GiB.

**The cause.** A request was charged for what it names, and its answer only once it was made. Lists and descriptions of groups, and all offsets of a group, had the same fault, and their unsent answers were charged to nothing.

**The fix.** `budgets.go` names what pays for each kind of request, and one without an entry is not served. An answer that can be far larger than its request waits for room by its size, is encoded, and is then charged as bytes until it has been sent. Small answers never wait.

**The test** is `lists-of-all-topics-run-a-node-out-of-memory`, `TestEveryRequestHasABudget` and `TestAListOfTopicsIsChargedItsRealSize`.

**The cost.** Such lists are made three at a time. On a busy machine all 300 were answered, at a peak of 336 MiB. With room for one at a time, 120 waited for over 20 s and were hung up on.
