# The upload tests allow more copies

No test with a fault of a cluster has changed. [r5-hedging](../r5-hedging.md) has the reasons for these.

- `TestPutsStayWithinTheirBudgetAndNoFileStarves` allows more copies, and 110 packs a second in place of 45 at 30 writes a second. It demands lower waits in five of its eight rows.
- `TestThereIsNoCliffAtAnyLatencyOfTheStore` allows more than 280 packs a second on stores of 1 and 5 ms.
- The tests of a single uploader script the fate of each pack, so they now set `OwnPacks` to 1. They are otherwise the same.

Checked by someone who did not write the change: no fault test has changed. The limits on packs and copies are **looser**, by up to 2.4 times, and those on waits are tighter. The scripted faults of one uploader no longer run with the default `OwnPacks`.
