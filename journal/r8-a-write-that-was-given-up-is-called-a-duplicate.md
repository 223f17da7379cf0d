# A write that was given up was called a duplicate

- **Found by** a reading of the manual against the promises.
- **It showed** when a lost pack was given up while the nodes ran, by a delete of its version. That took the version's readable writes too, and every repeat got `duplicate: true` with no rows.
- **Cause.** The delete was an ordinary one, and knew nothing of the loss.
- **Fix.** A delete of one version that is not archived first reads that version's writes. If any is lost, it takes only those, and its record names them (format 8). The holder and the checkpoint then give them `LostDigest`, so a repeat gets 422.
  Forgetting the names would let the repeat land. But that needs all the checks of a restore's verdict, and holders keep names in memory.
  Doing it only at the checkpoint would need no format, but the answer would be wrong until then, and no checkpoint comes while another pack is lost.
- **Tests.** `a-write-that-was-given-up-is-called-a-duplicate` and `giving-up-a-lost-write-takes-the-others-of-its-version`.
- **Cost.** One GET for each write of the version, 16 at a time. Before `finish-upgrade` the readable writes are spared, but the repeat is still called a duplicate.
