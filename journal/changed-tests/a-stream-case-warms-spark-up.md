# A case of streams warms Spark up

`a-spark-stream-that-plans-ahead-gets-the-whole-table-again` gives each run of a stream 20 s. On a crowded machine, a new session's first run took 33 s, and the case then could not be played. That happened before any node had been tested, with and without the changes to streams.

It now first streams a table of its own. The runs that it judges have the same limits and checks as before.
