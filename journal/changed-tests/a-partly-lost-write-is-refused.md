# A partly lost write is refused

`random-damage-costs-only-what-was-lost` ends by repeating every producer's write, and demanded 200 for each. In about half of its runs it loses a file of rejects, and the repeat of such a write now gets 422.
The case takes that answer only for a version that the restore has named for a lost file of rejects, and only if the write had a reject or its table has lost history. Its seed, workload and other demands are the same.

`restore-gives-up-only-what-is-lost` loses a data file and demands that its rows are gone. Whenever garbage collection had not yet taken that file's packs, the restore made it again, and the case failed with all rows there.
It now removes those packs itself. Its demands are the same.
