# `load` passed over rows that a restore had lost

- **Found by** the independent test of the operator's tools.
- **It showed** with a growing file and `--same-file`. A restore had given up the first load's write. The table had 100 of the file's 200 rows, and `load` exited with 0.
- **Cause.** The notes outlive the writes, and `load` asked only whether the last piece of the last load had landed.
- **Fix.** A note names the last write before its own, and the restore as of which those were all there. After a later restore, `load` follows that chain and asks for each write. It stops if one is lost, or if an earlier release's note has no chain.
  Stopping after every restore would have been simpler, but each promotion would then have ended every growing file.
  A lost write may keep its name. So such a write now has one fixed digest in place of a random one, and `OPTIONS` says `lost`.
- **Tests.** `load-passes-over-rows-that-a-restore-has-lost` and `holds-a-growing-file-is-checked-after-a-restore`.
- **Cost.** One request for each earlier piece and each earlier load, once after a restore. Two optional fields in notes.
