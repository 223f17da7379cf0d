# A restore brought erased rows back from garbage

**How it showed.** Found by a tester. Two rows were erased, and their old file awaited garbage collection. The store then lost the newest manifest and a file with two later rows.
After the restore the erased rows were back, and it named neither them nor the lost ones.

**The cause.** Without the manifest, a restore chooses among all data files, and preferred the one with more rows. The manifest before no longer listed the erased rows as removed, so they counted as live.
Reading the code showed a twin: an old file whose first row had since been erased displaced the newer one that overlapped it, and with it live rows that no other file had.

**The fix.** An id that the earlier manifest had given out, and has in none of its files, is gone. Such ids play no part in the choice of files, and the repair leaves them out.
Of a file that overlaps a chosen one and has later versions, the rest is kept. See `backup/adopt.go`.

If the file that erasure wrote is lost as well, older manifests tell which rows were removed. If none does, nothing tells the erased rows in the garbage from the live ones.
The restore then keeps them all, and says how many erased rows may be back.

**The tests.** The case `erased-rows-come-back-and-hide-lost-ones`, `TestALostManifestBringsNoErasedRowBack`, `TestALostManifestCostsNoRowOfAFileThatOverlapsAnOlderOne`
and `TestErasedRowsThatNothingTellsApartAreNamed`. `TestALostManifestAfterTheEndOfAWriteWasErased` guards against keeping too much.

**The cost.** A restore of a table whose manifest is lost reads the ids of its files with holes once more.
