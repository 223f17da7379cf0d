# Python took cut-off headers for an empty answer

**Who found it.** The independent test of the clients. A follower passed over all rows, and a landed write raised `ValueError`.

**The cause.** `http.client` takes the end of a connection for the end of the headers, and a receipt was parsed outside the retries.

**The fix.** A header line without its end fails the attempt, as does an unreadable receipt, refusal or answer to a bundle. Each may have landed. Demanding `Content-Length` or chunks was rejected, since HTTP lets a proxy send neither.

**The test** is `python-takes-cut-off-headers-for-an-empty-answer`.

**What it costs.** A receipt is parsed twice.
