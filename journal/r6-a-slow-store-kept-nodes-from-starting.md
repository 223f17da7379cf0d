# Nodes needed minutes to start on a slow store

**Who found it.** The independent test of known stalls. At 6 s a request, no write had landed 180 s after a restart.

**The cause.** A node learns the store's pace for each kind of request by itself. So its first GET timed out after six slow listings, and later its first PUT, and each time the start began anew. The note of a new history also had a fixed 10 s for two requests.

**The fix.** A kind of which nothing is known goes by the store's last answer of any kind. The note's time limit grows with the store's slowness.

**The tests** are `nodes-need-minutes-to-start-on-a-slow-store` and `TestASlowListingGivesTheFirstRequestsOfOtherKindsTime`.

**What it costs, and what is left.** A start and a first write still make about 20 requests in a row, which took 129 s in that case. A request that fails still begins the start anew.
