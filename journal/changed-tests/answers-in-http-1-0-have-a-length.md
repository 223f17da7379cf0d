# Answers in HTTP/1.0 have a length or an envelope, and no reset

The reset [was no sign that a proxy had to heed](../r7-reads-through-proxies.md), and its code has gone.

- `TestAnAnswerThatEndsByClosingIsResetUnlessItIsWhole` demanded the reset. `TestEveryStreamShowsItsEndInHTTP10`, `TestHTTP10NeedsAnEnvelopeForALongAnswerAndToFollow` and `TestAnyOtherAnswerHasALengthInHTTP10` demand a length, an envelope or a refusal instead.
- `TestAFailedReadIsAnErrorBeforeTheFirstByteAndAnAbortAfter` demanded a reset in HTTP/1.0. It now demands an error's status, and of an envelope that it lacks its end.
- `FuzzServer` gives net/http's answers in HTTP/1.0 the `Content-Length` that ours must now find by itself.

A second reading found the replacements as strict, and no reset left in the code.
