# Our own commands destroyed the only sound copy of a pack

**Found by** the independent test of the operator's tools.

**How it showed.** One pack store had damaged a pack. `pack-stores replace` then dropped the sound copy, `pack-stores move` deleted it, and a restore or a replay wrote the damaged one over it. The commands exited with 0.

**The cause.** Six places copied packs or counted their copies. Each went by listings, or took the first answer unchecked.

**The fix.** All use one `transfer` (`store/packs/transfer.go`). It reads every copy, and checks the index, each write and the log by their own checksums. A new copy gets every piece that is sound anywhere, and is read back.
An existing copy is changed only where a checksum shows it wrong. While a store may lack packs, the mender also reads all needed packs, four at a time. A restore sets aside each copy that still differs after mending.

To take the first copy that passes as a whole would not do: two copies can be damaged in different writes, and readers then still get all rows.

**The cost.** A copy takes four GETs in place of one. `replace` reads all recent packs, and so does one node after a pack store comes back. Neither was timed.

**The tests.** `TestATransferKeepsEverySoundPiece` and its neighbours; the cases `replacing-a-pack-store-drops-the-only-sound-copy`, `moving-packs-back-keeps-the-damaged-copy`, `a-restore-spreads-one-pack-stores-damage` and `a-replay-spreads-one-pack-stores-damage`.
