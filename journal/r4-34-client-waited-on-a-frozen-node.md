# The Go client gave up beside a frozen node, or waited on it for ever

**How it showed.** With one node of three paused, 5 of 6 loads failed without trying another. `read --follow` printed nothing for 45 s.

**The cause.** A large body got a second for each 128 KiB, which used up the whole call's time. A read had no limit once its headers had come.

**The fix.** A node that has been silent for a third of `TryTimeout` is asked for `/healthz`, and given up if that gets no answer in the rest (`client/silence.go`). A limit on silence alone would end selective reads and idle followers.
A call whose attempts met silence also tries the other nodes before it gives up. The cost is one small request to a silent node every few seconds, and no change of protocol.

Behind a load balancer, the question may reach another node, and a reader then waited for ever. So a read's answer now names its process, the question repeats that, and any working member says whether it has been evicted.
That adds two headers, which older nodes and clients ignore. There a read that is silent for over 3 s is also given up if its node is alive but out of the cluster, and goes on elsewhere if it can be resumed.

**The tests.** `client/silence_test.go`, and the cases `load-gives-up-beside-a-frozen-node` and `reader-hangs-on-a-frozen-node`.

**The attack.** A follower's node was in turn cut from its peers, paused, cut from everything but the client, and cut from the store. It printed every row once and in order, at most 10 s late.
The case `reader-behind-a-balancer-waits-on-a-frozen-node` showed the wait behind a balancer. `TestAReadBehindABalancerEndsOnceItsNodeIsEvicted` and `TestOnlyAWorkingMemberSaysThatAProcessIsEvicted` test its fix.
