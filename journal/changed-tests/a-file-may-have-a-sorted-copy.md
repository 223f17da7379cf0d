# A file may have a sorted copy

- `TestEveryFieldOfAFileIsStored` compared a file and its live copy as they print. It now does the same for the sorted copy of either.
- `TestEveryReadAgreesWithTheModel` has more seeds, from 3,000,000 on, which draw `sort_by`. They run on two clusters of their own, and must reach position deletes in sorted files. The seeds below those draw just what they drew before.

Checked by someone who did not write the change: as strict. Both only add to what they demand.
