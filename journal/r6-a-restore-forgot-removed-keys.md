# A restore forgot removed keys, and verify missed their loss

**Found by** the independent test of the operator's tools.

**How it showed.** A keyed table lost its manifest. After `restore --accept-loss`, older rows brought all 500 removed keys back, although the object with their digests was sound. If that object itself was lost, `verify` passed.

**The cause.** A stand-in for a manifest took graves only from an earlier manifest, and `verify` read none.

**The fix.** A stand-in adopts the runs under `removed/`. Small runs lay in the manifest itself, so the restore names that loss. `verify` reads all runs.

**The tests.** The cases `a-restore-forgets-removed-keys-and-does-not-say-so` and `verify-passes-a-keyed-table-that-has-lost-its-removed-keys`.
