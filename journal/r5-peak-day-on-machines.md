# The peak day on separate machines

## The question

A third of the peak day takes 23 of one machine's 32 cores, so the whole of it can't run there.
Do twelve nodes of eight cores carry 100,000 writes a second, half on one table, beside the lookups and followers? If not, which part stops them first:
the hot table's holder, uploader or owner, or the catalog? Those do not shrink with more nodes, and a third of the load leaves all four with room.
