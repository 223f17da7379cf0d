# A burst that is sent again is refused for its own later rows

- **Found by** the test of [the search as a condition of the swap](r8-a-search-for-later-rows-is-a-condition-of-the-swap.md). It shows without that condition too.
- **It shows** after a promotion, in a keyed table without `newest_by`. One Python writer had 3,000 writes under way that shared a key. When it sent them again, 1,224 got `later_row`, with their other keys' rows. With 100 none did.
- **Cause,** by the code: the writer sends a wave that fills several bundles all at once, and a node [keeps only the order in which they come](r8-a-write-that-is-sent-again-is-passed-by-its-senders-next.md). The Go writer was not tried.
- **Not fixed,** for lack of time. A writer that sends again should have one request under way for each table.
- **Test.** `a-burst-that-is-sent-again-is-refused-for-its-own-later-rows`, which is expected to fail.
