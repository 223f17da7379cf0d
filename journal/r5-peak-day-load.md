# The peak day as a load

The target names a rate, a number of tables and how many of them are written in a second, but no distribution. `bench` also stopped at 32,767 tables and 30,000 depots.

**Tables.** One has half of the writes, and the others follow Zipf's law. With 50,000 writes a second over 9,999 tables, the exponents 1.3, 1.35 and 1.4
write 3,109, 2,625 and 2,205 tables a second, by calculation. We took 1.43, and a test counts about 2,000. So the cold half gets under 1% of the writes, and its p99 needs a long run.

**Reads.** `read_back` returns every row from a version on, which on a very hot table is thousands of rows. Its cost then says nothing about finding them.
`fresh` asks for one row of the newest write instead. `lookup` prefers recent parcels, as people do.

**Not built.** The generator still plans a whole run and keeps its record in memory, so an hour at the full rate needs shards. The depots share a token.
