# A refusal blocks an outbox for ever

**Found by** the test of the clients, and the trial as a data engineer. One row of another depot, or one batch that was too large for a slow link, stopped all later batches. `load` named the wrong line for such a row, and said to run it again.

**The causes.** A row outside a token's `where` had the code of a token without the right. And a node hung up on a refused body after 2 s, so over TLS the Python client failed while it sent, and never read the answer.

**The fixes.**

- Such a row gets 403 `row_forbidden`. A token whose column has gone still gets `forbidden`, so its batches wait and are not called bad.
- A node drops a refused body for as long as it comes at 32 KiB in 2 s, up to four times the largest. It does so only for a valid token, and for a refusal that a repeat would get too.
- The Python client looks for an answer after a send over TLS has failed, for bodies beyond that.
- Both clients take a proxy's 413 for `body_too_large`.

**Cost.** A client that reads nothing until it has sent all now sends the whole of such a body. A program that looked for `forbidden` after a row must look for the new code.

**The tests** are `one-row-of-another-depot-blocks-an-outbox-for-ever`, `too-large-a-batch-blocks-an-outbox-on-a-slow-link` and `load-names-the-wrong-line-for-another-depots-row`.
