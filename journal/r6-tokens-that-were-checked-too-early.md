# An alteration outlived its token, and a list lacked tables

**Who found it.** The independent test of clients, by reading the code.

**The cause.** An alteration checked its token before it waited for the store and for earlier alterations. Iceberg's lists took a token that could not be checked for one that may not read.

**The fix.** An alteration checks again just before it is committed. Such a list gets 503.

**Tested by** `TestAChangeWhoseTokenIsRevokedWhileItWaitsIsNotMade` and `TestAListFailsIfTheTokenCannotBeChecked`.
