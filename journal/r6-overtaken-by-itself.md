# An alteration was overtaken by its own attempt

**Who found it.** The independent test of the clients' fixes. With the store paused, a call with 8 s to retry took 54 s, and blamed other changes.

**The cause.** A failed attempt superseded its own retry, and the first 16 new starts did not look at the time.

**The fix.** Once its time is up, a call whose last start had a failed attempt ends with that failure, in both clients. Letting equal revisions pass was rejected, since two requests can share one.

**The tests:** `an-alteration-is-overtaken-by-its-own-attempt`.

**What it costs.** Nothing. The last start still has an allowance of its own, so a call can take twice its time.
