# The limits that had been written into promise 4

Each was tried again in the simulator on today's code.

| limit | result |
| --- | --- |
| Classic turns on a slow catalog take over 15 s with no fault | Not shown, and the caveat is gone. With 48 and with 200 nodes and 600 ms to the catalog, the longest wait was 6.6 s. |
| Classic turns, twelve of 24 nodes hanging, 500 ms to the catalog: 1 seed of 60 | Not shown in 120 seeds. |
| Changes of one table land one to a swap | Still so. No peer has failed: it is a limit on changes a second, and one that waits 10 s is answered with an error. |
| Two sides take the view from each other, or wait two minutes | [Fixed](r4-34-majority-locked-out.md). `TestTheViewComesToRestAmongBrokenLinks` looks for a fight. |
| A network that loses packets; a catalog slower than 1 s | They stay, as outside the promise: no majority then reaches each other and the catalog. One lossy node is drawn by `DrawLasting`. |
| A starved node is evicted | Not shown in 600 seeds of `16-a-starved-cluster-stays`. A very starved one can be [late to refuse](r4-34-attack-on-membership.md). |
| A starved or lossy holder keeps its turn | `DrawLasting` draws both, and the others' writes were acknowledged in time. A holder that is simply offered more than it can commit is a matter of speed. |
| Eight seeds of 10,000 fail if the 15 s of recovery include the model's own waits | All eight show again, each with a bound on tails of 8 to 60, which the model's slow checkpoints drain. With a bound of 2,000 each passes. The real one is 32,768 versions. |

A flooded cluster that was not normal 25 s later was seen once on real processes, and has not been looked into.
