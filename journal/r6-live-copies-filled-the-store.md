# A delete's live copies filled the store for good

**Who found it.** The independent test that checks recorded requests. A delete of half a table grew the bundled store from 445 to 617 MiB. All writes then got 503, and nothing was erased.

**The cause.** The store told by an object's key whether it may use the reserve, and a copy is named like any data file. Only erasure frees a live copy, and it needs that reserve.

**The fix.** What frees space may use the reserve, and what is optional or brings rows may not. An upload can now say which it is (`internal/store/room.go`). Live copies, sorted copies and lookup indexes are optional, except an index for which erasure waits. A node also begins no copy that would leave under 1 GiB of room, because a copy that fails makes the lane back off that erasure uses too.

**The tests** are `a-full-disk-is-filled-for-good-by-a-deletes-live-copies`, `TestCopiesDoNotMakeTheStoreNearlyFull`, `TestOnlyCompactionsThatFreeSpaceMayUseTheReserve` and `TestEachRequestOfAnUploadUsesTheReserveAsItsPurposeSays`.

**What it costs.** On a nearly full bundled store, engines read more slowly. A live copy that was left out is planned again only at the table's next removal or compaction. Copies that exist are not dropped, so a store whose reserve they have already taken needs a larger disk.
