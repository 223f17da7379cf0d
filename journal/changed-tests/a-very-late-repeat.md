# A very late repeat is no longer replayed

`TestAVeryLateRepeatIsExpectedToBeReplayedAfterItWasCalledADuplicate` showed an open bug. It gave the replay a manifest that had dropped the key just after the holder's answer, which no checkpoint now makes.

Two tests replace it. `TestAVeryLateRepeatThatWasCalledADuplicateIsNotReplayed` gives the same holder and replay the manifest in which the key lapses. `TestAKeyLapsesInOneEpochForGoodAndIsKeptAfterIt` shows that no checkpoint drops a key sooner.

A second reading found it as strict. The simulator now plays the whole fault too, in `TestSeedsWithLapses`, and catches the one step as a planted bug.
