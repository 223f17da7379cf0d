# A retried revocation ended a namesake's tokens

**Who found it.** The second independent test of the operator's tools. After one lost answer, `--made revoke` also ended what an earlier token of the name had made.

**The cause.** The retry found the name free, which widens the request to all its holders.

**The fix.** A revocation's key holds the token's name, which earlier releases ignore. A request that finds the name free first looks for a token of that name that was revoked since its `Turntable-Revision`. Refusing the retry would have been simpler, but could not finish an attempt that was cut short.

**The tests** are `a-retried-revocation-ends-a-namesakes-tokens` and `TestARepeatedRevocationMeansTheSameToken`.

**What it costs.** One more read of the catalog for such a request. A first attempt through a node of an earlier release is not recognized.
