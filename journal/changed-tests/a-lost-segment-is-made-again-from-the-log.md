# A lost segment is made again from the log

`TestARestoreThatWasCutShortHasGivenUpNothing` lost one manifest that held history, and demanded a refusal that names it. While the version log has those versions, that is no longer a loss.
For that object the test now also takes away one part of the log, and puts both back. Its demands are the same. `TestALostSegmentCostsNoNameOfARowThatIsKept` covers the former set-up.

`TestOnlyARestoreWithoutTheCatalogAsksForTheLastWritesAgain` restored without the settings' key, and accepted that six unknown tables were left out. No time is known for the writes of such a table.
It now gives the key and `--failed-at`, accepts no loss, and demands the same times.

A second reading found each replacement as strict.
