# The serial cost of a hot table

One goroutine runs a node's uploads and all its groups. On the holder of a table that took 50,000 one-row writes a second, it spent about 9 µs on each.
Relays are now decoded beside it, recent names have a table of their own, and a busy origin does not forward what has been relayed. That leaves about 2.2 µs.
