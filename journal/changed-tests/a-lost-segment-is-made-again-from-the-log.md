# A lost segment is made again from the log

`TestARestoreThatWasCutShortHasGivenUpNothing` lost one manifest that held history, and demanded a refusal that names it. While the version log has those versions, that is no longer a loss.
For that object the test now also takes away one part of the log, and puts both back. Its demands are the same. `TestALostSegmentCostsNoNameOfARowThatIsKept` covers the former set-up.
