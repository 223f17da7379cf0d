# The cut tests run first and alone

`make test-cuts` [failed beside other jobs](../r5-cuts-on-a-busy-machine.md) of CI's queue, with stalls of up to 30 s. The queue took it for 6 cores, and its 28 clusters need about 26.
`test/queue/times.go` now gives it a weight beside which no other timed job fits.

Checked by someone who did not write the change: as strict as at `52f489f5`. The command is the same, so all clusters still run at once, and no limit, timing, workload or seed has changed.
It is easier than the runs that failed, so its passing says nothing about the 15 s on a machine that is short of CPU, nor about what that entry leaves open.
The simulator, the model checker and the linters still run meanwhile, on cores of their own.
