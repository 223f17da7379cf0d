# A promotion kept a job's position and lost its output

**Found by** the test of faults that other systems have had. Over a slow link, a job's output stayed as it was while the small table of groups went on. After the promotion 49 of 50 records had no output, and the job had nothing left to read.

**The cause.** A cut took each table that was ready, and read the tables one after another.

**The options.** To hold back only the table of groups misses Connect's offsets, and any table in which a program keeps a position. To trim the records by their revisions misses the roots, which have no history in them. So all tables stay together.

**The fix.** A round reads all tables and settings at one revision (`catalog.AsOfNow`), waits for every copy, and stores no cut if one fails. The catalog keeps a revision for only 5 to 10 s. If that runs out, the round takes a later one, and asks only what is new in the tables that it has read.
Only a table that is damaged in the first region stays behind, and such a cut needs `--accept-loss`. An object that is missing counts as damage only if the table still has the same manifest, since garbage collection may have overtaken a slow round.

**The tests** are `a-promotion-keeps-a-jobs-position-and-loses-its-output` and `TestAllTablesAndSettingsAreReadAsOfOneMoment`. The second replaces `TestNoCutHasTwoTablesOfOneName`, whose code has gone: two sound tables never have one name at one moment.

**The cost.** One node of 57518ada had 10,000 tables, and took 1,000 writes a second to random ones, with the bundled catalog and stores on one machine. That was busy, with a load of about 40 on 32 cores.
The two mirrors ran in turns on one copy, three times for 35 s each, with the default interval of 5 s.

| mirror | a round, median of each run | its longest | lag, median | lag, worst of each run |
| --- | --- | --- | --- | --- |
| 57518ada | 0.37, 0.32 and 0.32 s | 0.43 s | 2.9 s | 6.4, 5.4 and 5.4 s |
| one revision | 0.30, 0.36 and 0.36 s | 0.43 s, and 2.2 s for the first copy | 2.9 s | 5.4, 5.3 and 5.4 s |

So the single revision costs no lag that this could show, and even the first copy fitted into one. It was not measured with a distant catalog, or at the peak day's load.

A large file now holds up the whole cut for as long as it takes. In the case, 3 MB at 100 kB/s did so. The lag and `resend_from` went by the slowest table before too, but the others had more. A first copy can't be promoted until it is whole.
