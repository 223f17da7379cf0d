# `backup` overwrote any file

**How it showed.** `turntable backup FILE` replaced whatever was at FILE, and at FILE.new: the cluster's secret, another cluster's backup,
or the only good backup, with one of a catalog that had been put back to an earlier state or had a damaged table.

**The cause.** It never looked.

**The fix.** It replaces only an empty file, a damaged backup, or a backup that the new one supersedes ([replace.go](../internal/recovery/backup/replace.go)). Its temporary file has a random name.

**The cost.** A job that always uses one name fails, and says why, until it is given another. FILE may no longer be a symbolic link. A `backup` that is killed can leave its temporary file.

**The tests.** `TestABackupReplacesOnlyWhatItSupersedes` and `TestBackupDestroysNoOtherFile`.

A later attack on this, by reading alone, found nothing.
