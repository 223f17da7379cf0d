# Writes that were sent again were read by the former columns

- **Found by** the independent tests of the operator's tools and of the clients.
- **It showed** when a promotion had lost an alteration. With no error, 1234567.891 became 1234567.875, a time in 2027 became one in 1970, and a price moved to another column.
- **Cause.** The write named a generation that the copy never had, and started anew under the copy's columns.
- **Fix.** [Its receipt](r8-a-write-that-is-sent-again-carries-its-receipt.md) has a digest of the columns that it filled, and the node refuses it until they are the same again. The outbox of docs/offline.md keeps receipts too.
- **Tests.** `writes-that-are-sent-again-land-under-the-former-columns`, `an-outbox-sends-its-batches-again-as-they-first-landed` and `TestAReadingCoversTheColumnsThatAWriteFills`.
