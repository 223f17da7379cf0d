# A storm of PUTs was reported too late

**How it showed.** With seed 5756 of `TestSeedsWithLateRequests`, clients repeated refused deletes 2,700 times a second. Each try uploaded its list of rows, and the cluster passed its budget by more than it had reported.

**The cause.** A node learns of others' requests a few ticks late. It made up for that by also reporting the overdraft, which was far less than the storm spent in those ticks.

**The fix.** While the budget is exceeded, a node reports ahead by four ticks at the present rate, if that is more than the overdraft. After a storm the figure may so be too high by that much.

**The test.** That seed, which `make sim` runs.
