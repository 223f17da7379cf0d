# Two tests that seemed to fail by chance

`TestSlowReadersKeepTheirPlaces` and `TestLargeFooters` failed on a busy machine, and each showed a fault of the node.

## A slow reader was taken for a stalled one

**The wrong guesses.** The first was a lack of CPU, since a reader gives way after one second. But the test failed 12 times of 12, each time about a second after its reads had begun.
The second was that the client's receive buffer had grown, so that its window opened seldom. `ss` showed a buffer of 128 KiB, and 103 KiB arriving every 160 ms.

**The cause.** On the node's side `ss` showed 3.7 MB unsent, although `socket.LimitUnsent` asks for 128 KiB at most. Go listens with Multipath TCP where the kernel has it,
and the connections of such a listener did not inherit the option (Linux 7.3). A write then blocks until a third of 4 MiB has gone, which takes a reader of 640 KiB a second two seconds.
Each stalled reader also kept 4 MB of the kernel's memory.

**The fix.** All of `socket`'s listeners now use plain TCP, as those inside the cluster already did. Setting the option on each connection would cost a system call for each.
The test then passed 12 times of 12. `TestTheKernelQueuesLittleForAClientThatDoesNotRead` found 4,029,952 bytes queued before the fix.

## Another table never got the spare decoder

**The cause.** A node has two places for decoders, and a spare one for a client that holds little. A body of mostly nulls takes both.
Within one token, a table held "little" only with at most a quarter of the typical holding, and one place is half of two.
So a small compressed write to another table always waited for the large body, and got 429 whenever parsing that took over 3 s. The busy machine only made the parsing slow enough.

**The fix.** One place is the least that anyone can ask for, so `limit.Ledger` measures it against three quarters of the typical holding, as it does between tokens.
Raising the quarter for every holding was not tried, since the same rule decides who is refused under overload. A longer wait would have kept the other table waiting.
`TestAnotherTableHasTheSpareDecoder` shows the 429 in virtual time. The cost is that one token with two tables can now hold all three places, as it could before with a queue of bodies.
