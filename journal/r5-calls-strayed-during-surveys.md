# Calls left the catalog's leader during a survey

A survey now leaves a node's calls with a member that has just answered, until that member, a leader or a later term is heard of.

`TestHeavyReadsLeaveTheLeaderAndComeBackIfTheFollowerHangs` failed once in CI, because one ordinary call went to the follower. The test was right.
A survey moved the calls to the best member heard so far. So whenever a follower reported before the leader, swaps took one more hop until the leader had reported too.
A busy leader reports last. No answer was wrong, and the cost in time was not measured.

With a leader that takes 10 ms to report, calls strayed in 8 surveys of 8 (`TestCallsStayWithTheLeaderWhileASurveyWaitsForIt`).

Waiting for the end of each survey would be simpler. But a node that is cut off from the leader alone would then wait 400 ms longer to move.
Such a leader has not just answered, so that node still moves at once.
