# `an-expired-token-of-an-array-keeps-its-store-keys`

The case tried a reader's keys by listing the table's files, which such keys may no longer do at all. It now fetches the snapshot's manifest list with them, within the same times, and checks that fresh keys still get that file.

**Checked by someone who did not write the change:** by reading, it is as strict. The tokens, both controls and the 45 s are the same, and only 400 or 403 now counts as a refusal, where any status but 200 did.
The old case was not wrong, but can't be played now that these keys can't list. The read of a row from after the expiry is gone, but that only added to the failure's message.
