# Two absences were still believed from an old store

[The rule](r4-30-old-store-refused-a-commit.md) was made beside two other fixes, and missed both.

| how it showed | the cause | the fix, and its test |
| --- | --- | --- |
| On an old disk, nodes said that a load had no note. With the right disk back, a changed file could have landed twice. | The notes were read from the bucket itself. | They are read through `Confirmed`. The case `load-notes-are-called-missing-on-an-old-store`. |
| [A snapshot of the last moment](r4-30-store-snapshot-of-the-last-moment.md) took no uploads, but its 404s and listings counted. | It has the marker, and only changes waited for the check of the last pack. | Absences wait for that check too. `TestAnAbsenceWaitsForTheCheckOfAStoreThatMayHaveRestarted`. |

The cost: after the store has restarted, a listing or a 404 waits until the catalog has answered once.
