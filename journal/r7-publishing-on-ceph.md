# On Ceph, a published table stayed at its first snapshot

**Who found it.** A run on Ceph's gateway 16.2.15. The version hint never moved, and the nodes only logged a warning.

**The cause.** The gateway gives an ETag in quotes, but compares a PUT's `If-Match` with the bare one. DigitalOcean Spaces does the same (slatedb/slatedb, issue 1818).

**The options.** A plain PUT after a 412 with an unchanged ETag made the case hold. But it drops the condition just where the store has one, so a paused node could put the hint back. Always sending the bare tag would depart from HTTP on every other store.
So a tag that is refused while the object still has it is sent again without its quotes. That PUT is still conditional, and a store that refuses both gets an error, and no plain PUT. It costs two more requests for each publication on those stores. The fix was tried only against a mock of that gateway.

**Failures in sight.** An engine gets no error from an old hint. So after three failed rounds the owner notes the reason in the table's pointer, which any node shows in the description, and there is an alert. A gauge alone would not say which table or why.
