# A restore took a lost file's rows from an abandoned history, and passed over a sound input

Both were found by an attack on [the use of a lost file's inputs](r4-30-restore-passed-over-inputs-with-erased-rows.md).

**Values were lost without a word.** A restore undid the drop of a column, and a node that had slept through it then uploaded a compaction without that column. A data file was lost before the table's next checkpoint.
A second restore took its rows from that compaction, and named no loss. It had compared the compaction's manifest only with the table's, which was also from before the first restore. It now compares a later manifest with the table's head (`shares`).

**Rows were given up, though named.** If one input was lost too and had holes, its holes were counted as rows. The numbers then differed, and the other inputs were not used. It now counts no more rows than that input had.

**The cost.** None.

**The tests.** `TestNoFileOfAnAbandonedHistoryStandsInForALostOne` and `TestAnInputMakesUpForItsRowsThoughAnotherWithHolesIsLost`.
`TestWhatStandsInForLostFilesHasNoOtherRows` mixes deletes, expiries, rejects, live copies and compactions that never land, loses up to three files, and restores, three times over. In 400 seeds no row came back, doubled, changed its id or version, or went missing unnamed. It keeps 24.

**The attack on these fixes** was by reading, for manifests on either side of two restores, and for a count that is below the rows that a lost input can have had. It showed no fault.
