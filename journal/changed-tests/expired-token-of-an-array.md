# `an-expired-token-of-an-array-keeps-its-store-keys`

The case tried a reader's keys by listing the table's files, which such keys may no longer do at all. It now fetches the snapshot's manifest list with them, within the same times, and checks that fresh keys still get that file.
