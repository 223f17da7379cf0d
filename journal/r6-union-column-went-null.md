# A column went null once its Avro union gained a record

**Found by** the independent test of faults reported in other systems.

**How it showed.** With `["null", Card, Cash]`, a Card was rescued as `paid.Card`.

**The cause.** The value was wrapped in its branch's name, whatever its column was.

**The fix.** [Only `json`, or a struct with a field for the branch, gets the wrapper](../internal/format/framed/branches.go). The row notes its branch for consumers. Older nodes pass over that note, so until format 6 only the union's first type is unwrapped.

**The tests.** `TestAColumnGoesOnWhenItsUnionGainsABranch`, and the case `avro-union-gains-a-record-and-its-column-goes-null`.
