# Two set-ups that depended on the machine's speed

- `a-damaged-pack-keeps-anothers-deleted-values` needs two tables' rows in one pack. With shorter gaps between packs, its 64 writes once gave none. It now sends them up to ten times, until one does. Its demands are the same.
- `TestPlantedBugsAreCaught` in `internal/bench` puts the reordered write off for 3 s, so that it surely begins after others have ended. It demands the same finding.

Checked by someone who did not write the change: the case is as strict. The planted bug is **slightly weaker**, since a checker that missed inversions of under 3 s would now pass.
