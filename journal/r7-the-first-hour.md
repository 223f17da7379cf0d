# The first hour

## The questions

Written before the runs. [No run has reached 20 minutes](r7-the-peak-day-after-the-small-changes.md), and one machine can't make the load or show what its hosts withhold.

1. **Is memory what makes nodes slow?** They are at their ceiling of 6 GiB from the first minute, where Go gives pages back and takes them again. On a virtual machine of this kind, a new gigabyte cost 1.4 to 2 s of CPU, and one that the process had kept 0.02.
   So we run one build on the same machines with the default of 8 GiB, and with 24.
2. **What do a node's CPU and heap go to at the whole load?** We take profiles of an origin, the hot holder and the hot owner.
