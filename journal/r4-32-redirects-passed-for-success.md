# Behind a redirect, commands confirmed changes that were never made

**How it showed.** A tester found it, with no fault. The URL led to a proxy that answered 301, as one does that sends `http://` on to `https://`. `drop`, `retain --off`, `delete` and `load` then exited 0 and changed nothing.

**The cause.** Go's HTTP client follows a 301, 302 or 303 with a GET. The Go client took the answer to that GET for the answer to its change.

**The fix.** The Go client follows no redirect, even with the caller's own `HTTPClient`, and its error says where the redirect leads. The Python client never followed one.

**The test** is the case `commands-succeed-behind-a-redirect`.

**The cost.** Reads, which used to work through a redirect, now need the final URL too.
