# A node was evicted a second after the store came back

**Who found it.** `TestPromisesHoldWhileTheStoreFails/killed`, once, under the race detector on a busy machine. Its peers could not hear the node, and one called the catalog slow.

**By reading,** no ping, pong or heartbeat waits for the store, the write service or another message's handler. A change of status is logged under the lock of the membership machine, but the evicted node logged nothing in those seconds.

**By measuring.** The test ran 27 times with timers in the nodes, two or three copies on five cores of a machine with a load of up to 180. No node was evicted.

- In 22 runs the slowest pong came after the store's return, when the writes that have waited all arrive. The slowest took 631 ms, and a peer is promised 500 ms. In 21 runs a node called the catalog slow.
- In the 21 runs that timed the lock, it was held for 165 ms at most.
- In the other six, a sleep of 100 ms took over 250 ms 40 times. Each time the node's threads had waited longer for a CPU than they had run: 43 s in all, against 3.7 s.

**So the likely cause** is a lack of CPU during that burst, which is the known issue of `TestVeryStarvedNodesAreExpectedToEvictEachOther`. That is not proven for the run that failed. Neither the product nor the test was changed.
