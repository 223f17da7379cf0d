# A stranger could keep peers from connecting to a node

**How it showed.** While a stranger held 1,024 silent connections to the peer port, a restarted node's were closed at once.

**The cause.** The places for handshakes went to whoever came first.

**The fix.** A new connection always gets a place, and the host with most loses its oldest. It costs nothing. The bundled catalog's ports [have the same bound](r4-33-catalog-handshakes.md).

**The tests.** `TestAStrangerWhoHoldsEveryHandshakeKeepsNoPeerOut`.
