# Another cluster's packs stopped writes to an empty store

**Who found it.** A test of full disks, with two clusters on the same pack stores.

**The cause.** A bundled store reported the packs of all prefixes, and a node took them all off its own main store's room.

**The fix.** The store counts packs by prefix, and tells each request of those of its own key's cluster.

**Tested by** `another-clusters-packs-stop-writes-to-an-empty-store`.

**What it costs.** A node's request to the bundled store takes one more short lock. That was not measured.
