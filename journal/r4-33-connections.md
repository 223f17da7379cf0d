# Ambiguous framing kept its connection, and panics were not contained

**How it showed.** After a request with both `Content-Length` and `Transfer-Encoding`, or a chunked one in HTTP/1.0, a request hidden in its body was answered.
A `CONNECT` with an empty segment in its path made a handler panic. And by reading, any panic on a Kafka connection would have ended the node.

**The cause.** `http.ReadRequest` drops the header that it does not go by, `ServeMux` does not clean a `CONNECT`'s path, and the Kafka door had no `recover`.

**The fix.** The server notes both headers as the head's bytes pass, and closes the connection after such a request. That is one more pass over each head, which was not measured.
`CONNECT` gets 501. A panic while a Kafka request is read or answered is logged and closes its connection. One in the write path still ends the node, whose state it may have spoilt.

**The tests.** `TestNothingIsServedAfterARequestWhoseEndIsAmbiguous`, `TestAPanicCostsOnlyItsConnection`, and the case `both-lengths-keep-the-connection`.

**The attack.** Reading the check of the two lengths found nothing. It was not tried on real processes again.
