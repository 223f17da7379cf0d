# An added column landed after a later request had settled it

**Who found it.** The second independent test of the clients. The store stalled for 1.5 s, and a column landed after the drop that had been told that there was none.

**The cause.** Only changes that end the generation [left an intent](r6-late-alterations.md). An intent also held for just one generation, while its request could go on into the next.

**The fix.** Each attempt at any change needs an intent for the generation that it is made for. A request may leave one only while no later request has been answered.
A change that does not end the generation first waits for the earlier intents. Its 2 s start anew whenever one of them ends, so that a queue of added columns does not end the generation.

**The tests** are `a-settled-change-lands-after-a-stall` and `TestAnAddedColumnLeavesAnIntentInTheGenerationThatItLandsIn`.

**What it costs.** One more write to the catalog for an added column or a retention rule. The clients' changes of that kind to one table land one after another.

**What is left.** A node that pauses after the check can still bring a table back, or revoke a token's descendants.
