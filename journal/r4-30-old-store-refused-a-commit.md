# A commit that was refused on an old store landed later

**How it showed.** The store restarted on an older disk. In the second before the node noticed, an engine's commit got a final 400, because its manifest list "does not exist".
With the right disk back, another try of that commit landed, beside the statement that the engine had run again. In the same second, the repeat of a keyed delete got 422, as if its key had been reused.

**The cause.** Only uploads and deletes depended on the recorded marker. A 404 or a listing was believed from any store, here and wherever
else a node concludes from an absence: the marks of tries, the markers of deletes, pins, lapsed views, lost runs of the dedup index, lost indexes and garbage collection's listings.

**The fix and its cost.** One rule, in `store/confirm.go`: a listing, or the word that an object is missing or damaged, counts only from a store that has the marker. Every part of a node
reads the main store through it, except those whose job it is to judge the stores. The commit now gets 504. An object that is found is served as before.

The bundled store says in the same answer whether it has the marker, and Amazon S3 needs no check, so neither gets more requests. Any other server is asked by a HEAD after each 404 and each page of a listing.
As with uploads, that misses a server which goes from the wrong disk back to the right one between those two requests. No stored format changes.

**The tests.** `TestAnAbsenceCountsOnlyFromAStoreWithTheRequiredObject`, and the cases `commit-refused-on-an-old-store-lands-later` and `repeated-delete-is-called-reused-on-an-old-store`.
