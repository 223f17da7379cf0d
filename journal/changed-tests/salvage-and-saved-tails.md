# The salvage tests' store takes saved tails

The store in `internal/maintain/salvage_test.go` refused every PUT, to show that a pack stays while its writes can't be copied. Its collector saved no tails, so those PUTs were all copies.
Tails are now always saved. With that PUT refused too, no mark is taken at all, and `TestADamagedPackGivesUpOtherTablesValuesAndKeepsItsWritesBytes` stopped before it reached the copies.
The store now refuses every PUT but a tail's, which are the same ones as before. No assertion has changed.

Checked by someone who did not write the change: as strict. Every copy is still refused, and no assertion has changed.
