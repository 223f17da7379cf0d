# The simulator runs the defaults that ship

Every test in test/sim ran at format 3, and as with `--trust-catalog`. All now run at the newest format, with stamps. Seeds, loads and limits are the same, except as listed here.
[r5-simulator-defaults](../r5-simulator-defaults.md) has the figures.

| test | it demanded | it demands now | why |
| --- | --- | --- | --- |
| `14-gc-races-a-paused-uploader`, `14-gc-races-a-forwarded-write` | A write whose pack was collected is refused within 5 s, and no version is made. | Under the same race it is uploaded again, and lands once within 5 s. Then the race is played with the store cut off, and the old demands hold. | Format 4 uploads such a write again. Every run checks that nothing lands from a deleted pack. |
| `21-a-closed-epoch-holds-up-no-write-behind-it` | The second write is acknowledged within 100 ms, and the first is refused within 100 more. | The same for the second. The first has its version by then too, and is acknowledged within 100 more. | Likewise. |
| `24-a-write-is-refused-in-time-when-all-lose-the-store` | All answers come within 4 s, and none is `unknown`. | The same 4 s. The only `unknown` answers are of writes that the node knows to have landed. The old script stays, unchanged, in `testdata/trust-catalog`. | A write whose pack was stored just before the cut lands, so `not_written` would be false. It gets no stamp, so it must not be acknowledged. |
| `17-a-pack-hangs-and-is-hedged` | The acknowledgment comes within 100 ms. | The version is made within 100 ms, and acknowledged within 60 more. The old script stays, unchanged, in `testdata/trust-catalog`. | **With the defaults this is looser.** Two PUTs in a row miss 100 ms in 69 of 200 seeds. `TestAHedgedWriteIsExpectedToTakeOver100ms` keeps that in view. |
| `TestSeedsWithStamps` | A quarter of the seeds pass with stamps. | `TestSeedsWithATrustedCatalog`: a quarter pass without. | All the other sweeps now have stamps. |
| `TestWithoutAStampNothingIsAcknowledged` (write/machine) | An append waits 10 s on a node that has lost the store. | It waits 1.5 s there, and 10 s where the store works. | Such a node must answer within 5 s. |

These went with the write path's branches for format 3:

- `TestAtFormat3AHoldersSlowClockHoldsUpOnlyAnOlderNodesExpiry`, and the row "rows that are not yet due" of `TestRulings`. `TestAHoldersSlowClockHoldsNoExpiryUp` has format 4's rule.
- The cases for format 3 in `TestAWriteIsCommittedThoughItsOriginIsEpochsBehind`, `TestAWriteThatOutlastsItsPackStartsAnew` and `TestOnlyWhatAClientTakesForSavedWaitsForAStamp`.
- The rig of write/commit is now told that there are no backlogs, as any joiner is. `TestMessagesThatOvertakeTheirViewWaitForItWithinABound` does not count such messages.

Checked by someone who did not write the change: as strict, with the same seeds and limits, but for the two rows that say otherwise: `24-…` allows `unknown` for a landed write, and `17-…` has 60 ms more. The halves of `14-…` that still demand a refusal now cut the store off, so a refusal there no longer shows by itself that the epoch stopped the swap; the first halves show that.
