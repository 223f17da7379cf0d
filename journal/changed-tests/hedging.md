# The upload tests allow more copies

No test with a fault of a cluster has changed. [r5-hedging](../r5-hedging.md) has the reasons for these.

- `TestPutsStayWithinTheirBudgetAndNoFileStarves` allows more copies, and 110 packs a second in place of 45 at 30 writes a second. It demands lower waits in five of its eight rows.
- `TestThereIsNoCliffAtAnyLatencyOfTheStore` allows more than 280 packs a second on stores of 1 and 5 ms.
- The tests of a single uploader script the fate of each pack, so they now set `OwnPacks` to 1. They are otherwise the same.

Checked: not yet
