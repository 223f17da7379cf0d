# One wrong clock expired young rows for good

**How it showed.** With one node's clock a day ahead, 9 of 64 tables that kept 12 hours lost all their rows, which were minutes old.

**The cause.** The owner went by its own clock. Only the holder had to agree, and that is often the same node, and always under classic turns.

**The fix.** The owner asks the members for the time, with the status page's poll, and goes by the latest that most of them have reached, or by its own if that is earlier. A node that is the only member needs the store's clock too.
A reject's `received_at` is never earlier than the store's clock, so a clock that is behind makes none old.

Rows expire up to two seconds later, and not while most members are silent. It costs a node that expires rows at most four polls a second. No format changed.

**The tests.** The case `one-wrong-clock-expires-young-rows`, `TestTheAgreedClockIsThatOfAMajority` and `TestNoSingleClockExpiresRows`.

**The attack.** Reading the rule for one, two and three nodes found one gap. A reading that a node took alone was kept for 250 ms, and if a peer joined in that time it passed for a majority's, without the store's clock.
A reading now says how many had a vote (`TestALoneReadingIsKnownForOneAfterOthersJoin`).
