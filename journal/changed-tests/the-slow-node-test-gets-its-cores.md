# The test of slow nodes gets its cores

The weight of `race/test/faults/TestASlowNodeLosesItsRoles` in `test/queue/times.txt` was 8 cores, and is 14. [It passed with 12 shared cores, and collapsed with 7.](../r6-the-slow-node-test-lacked-cores.md)
Its load, faults, limits and probe are the same, and other jobs still run beside it. Slow nodes on a starved machine are still tested by the simulator's `TestASlowNodeLosesItsRolesThoughAllAreShortOfCPU`.
