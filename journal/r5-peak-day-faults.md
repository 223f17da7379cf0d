# The peak day beside faults

## The question

[The first runs](r5-peak-day-on-machines.md) held the peak day's rate, which one machine can't make. Does the cluster keep its promises and recover at that rate when a node is killed, and when a zone goes silent?
What happens during the slow spell near the start? And does asking an uploader again for a stamp end the watches that load the catalog's leader?
