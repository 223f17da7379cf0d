# Clients waited for an unreachable zone

**Who found it.** The independent test of the clients. Writes waited up to 70 s, and a Go follower 151 s.

**The cause.** An open connection ignores "host unreachable", and a new one fails at once. The clients took any quick end of their question for a sign of life.

**The fix.** Only an answer, or a connection that the peer refuses or ends, is a sign of life. All else is silence.

**The tests** are `clients-wait-for-an-unreachable-zone`, `go-follower-waits-for-an-unreachable-node` and `TestOnlyThePeersOwnErrorsAreSignsOfLife`.

**What it costs.** Nothing.
