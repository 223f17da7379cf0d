# A node with its own addresses for two silent pack stores ended at its start

**How it showed.** A tester found it by reading the code. A node knew the pack stores by other addresses than the catalog does, and started while two of them were away. It said that they were not the cluster's, and ended. No data was lost.

**The cause.** A store that does not answer is known by its address, or as the only one that is left over. Two at other addresses are neither, and that counted as a mismatch.

**The fix.** The node waits and asks again, and its log names the silent addresses. It still ends if two stores answer at the catalog's addresses while its own stay silent, as when its flag names stores that have been replaced.

**The test** is `TestANodeWithItsOwnAddressesWaitsForSilentStores`.

**The cost.** A node with two mistyped addresses, which can't reach the catalog's either, now waits where it used to end.
