# A client's token became the admin token

**How it showed.** A cluster was started from a shell that had a `read` token in `TURNTABLE_TOKEN`. That token then dropped a table, even after it had been revoked.

**The cause.** The variable means "my token" to a command, and "the admin token" to a node.

**The fix.** A node refuses to start with a token that has the form of one from `token create`, or of another secret's first token.
A variable of its own would have been cleaner, but a cluster that had replaced its first token through this one would silently have got the old token back.
The cost: `up` and `node` don't start from such a shell until the variable is unset.

**The tests.** `TestAClientsTokenNeverBecomesTheFirst`, and the case `clients-token-becomes-admin-on-restart`.

**The attack.** `up` refused a client's token at once, with its advice. So does `bench` when it starts its own cluster, which adds to the cost.
