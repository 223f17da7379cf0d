# The systemd unit could not start the store

**How it showed.** On a machine of its own the store exited for want of `private_server.pem`. On a node's machine it spoke TLS, while `node.env` said `http://`.

**The cause.** The unit gives `TURNTABLE_TLS_CERT` to every part, and the store has that flag too.

**The fix.** `store.env` empties the two variables. It costs nothing.

**The tests.** The case `the-systemd-unit-cannot-start-the-store`, which starts each part with the files' variables. It does not run systemd itself.
