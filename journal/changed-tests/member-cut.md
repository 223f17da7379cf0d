# "Cut a member off" drops packets

The histories and errands cut members by address, but all members dial from 127.0.0.1, so the fault met no packet. It now cuts the member's own links, and one of 3 s that meets no packet fails the run.
Its draws, lengths and limits are the same. While it lasts, a new link between the two other members takes a second.

The judge accepts a 409 for a keyed write only if that very write is in a table which was dropped at the time, as P50 now says. A read that is refused for a former table is a finding, which it was not.

No known issue excuses a wait of over 60 s any more. That for kafka-python had no upper limit.

`TestAnotherRunIsExpectedToPassForOneOfAnEarlierRelease` skipped on its bug. `TestNoOtherRunPassesForTheCopyOfAnEarlierReleases` and the case `an-earlier-releases-object-passes-for-another` replace it.

Checked by someone who did not write the change: stricter. The cut takes the same one draw as before, and the new excuse for a 409 covers only a write that has landed in a dropped table.
