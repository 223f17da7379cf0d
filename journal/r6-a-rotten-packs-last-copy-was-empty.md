# The last copy of a rotten pack was empty

**Found by** a review of [the journal](r5-damage-kept-values.md).

**The cause.** The bundled store withholds a whole block for one bad bit. So the copies under `salvage/` and `set-aside/` had none of a small pack's values, and the pack was then deleted.

**The fix.** With a header, the store gives the bytes as they are, but not to keys that were made for an engine. Last copies use that. So do transfers between pack stores, which take only the pieces that pass their own checksums.

**The test** is `a-rotten-packs-last-copy-is-empty`. The restore had set aside none of 50 values.

**The cost.** One more GET for each withheld range.
