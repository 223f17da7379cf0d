# up went back to the former secret

**Found by** the independent test of the operator's tools.

**How it showed.** `up` ran once with a new `TURNTABLE_SECRET`. The next plain `up` used the old one, and the retired admin token worked again.

**The cause.** A secret that was given never reached `DIR/secret`.

**The fix.** `up` stores it there, and keeps the one before in `DIR/secret.previous` for a restore.

**The tests.** The case `up-goes-back-to-the-former-secret`.
