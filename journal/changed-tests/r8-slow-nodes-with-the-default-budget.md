# The simulator's slow nodes have the default budget again

[Three tests said `budget 0`](packs-follow-the-load.md) once writes at a light load began to wait for a pack. Each now runs both ways, with the same limits.

- `TestAnUploaderThatIsALittleFarAwayIsLeft` passes with the default, with a p99 of 37 ms where it allows 70.
- `TestASlowNodeLosesItsRoles` and `TestManySlowNodesLoseTheirRoles` allow no wait of over 100 ms. With the default, 13 of their 38 scripts keep that, and 25 have waits of up to 126 ms.
  Those are expected to fail at that line only. Such a run is played again with 200 ms, so that all that follows is checked too.

The wait for a pack is [a choice of cost](../r7-the-bill-follows-the-load.md), and breaks no promise.

A second reading found the runs without a budget unchanged, and only the limit of 100 ms excused in the others.
