# A request that could be for either of two tables is refused

A repeat or an `after=` without `Turntable-Generation` acted on the next table of that name, and now gets 409.

**The problem.** A keyed delete's repeat emptied a table's successor. A reader's `after=3` skipped the successor's first rows. [Last round](r4-29-retry-landed-in-two-tables.md)
closed this with "no answer is right for both requests". That was the wrong question: a refusal changes nothing, so it is right for both.

**The rule** is in `write/bare.go`. A key that a renamed table remembers is still a duplicate, as it was documented. Every other landing in a former table is refused.

| option | verdict |
| --- | --- |
| Demand the header of every change (428) | It breaks every `curl` in the manual, for a fault that any database has: an unanswered request may act late. The API's page says that once. |
| Refuse only within a key's life of 41 minutes | A depot that is offline over a nightly rotation would still double its last write, since sequences are promised for ever. |
| Ask each former table's holder about every numbered write | One read of the catalog and one inquiry for each former table, for as long as it exists. Worked out, and not built. |
| **Look in a kept copy of the former table's index first** | Chosen. What landed under the name can't change once the name has passed on, so the copy never goes stale. Only a hit is confirmed with the holder. |

The last eight former tables are asked, so that a table which rotates daily does not cost 365 lookups a write after a year. The cost was not measured.
A name that never changed hands costs one look into a cache.

**A trap.** A follower that sends both `after=` and a generation is one that resumes, and gets deleted rows too. The Go client's `Follow` therefore leaves the generation
out of its first request, which is now refused after a replacement. It then goes on as a follower that resumes.
