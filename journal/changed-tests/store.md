# Tests of the store that changed

- `TestAChangeThatCannotBeNotedIsRefused`: its fake store now wraps a `store.Memory` in place of nil, since a note asks the store for its slowness. It asserts the same.
- `TestADirectoryBucketIsSignedForWithASession` now clears the whole AWS configuration, pins STS to loopback and turns off instance metadata. It asserts the same.
- `cluster.StoreProxy` hangs up on its clients once a test has ended, or it would wait a minute for requests that linger.
- `bucket-demands-kms` failed in its first form, which looked for the encryption settings only in a table's answer. They come with the store's address, in `/v1/config`. It now merges the two as an engine does.

Checked by someone who did not write the change: as strict. Only fixtures have changed.
