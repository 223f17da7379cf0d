# A forged pin made `restore` fail for the whole cluster

**How it showed.** A write token of one table sent one refused commit whose pin had the view `/x.manifest`. The node put an object with
that ending, and from then on `restore` restored nothing. A view with `..` in it was put as it stood too.

**The cause.** The view came from the `Authorization` header and went into a key unchecked. `restore` took any key under a table's prefix
that ended in `.manifest` for a manifest, and would have taken keys with `/changes/` or `/deletes/` in them for its own as well.

**The fix.** A pin whose view is not a view's name is no pin, and neither is such a view believed when it is read back from the store.
`restore` ignores everything under `iceberg/`, so that objects which an earlier build has put do no harm. The store's client puts no key
with a `.` or `..` segment. None of this costs speed or changes a format.

**The tests.** `TestNoTextOfAForgedPinGetsIntoAKey`, `TestARestoreTakesNothingAmongThePublicationsForItsOwn`,
`TestAKeyThatAProxyCouldResolveIsNeverPut`, and the case `write-token-makes-restore-fail`.

**The attack.** By reading, the pattern for a view's name is anchored and admits no `/` or `.`. It was not tried on real processes again.
