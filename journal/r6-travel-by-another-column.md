# PyIceberg filtered an earlier snapshot by another column

**Found by** the independent test of the doors.

**How it showed.** A column was renamed, and a new one took its name. In an earlier snapshot, `grams > 100` then found nothing, and `grams IS NULL` found rows that had grams.

**The cause.** PyIceberg shows the snapshot's columns, but binds the filter to today's.

**The fix.** Its loads give such snapshots a manifest list at which a scan fails. That list still has the appends' own manifests, so incremental reads, which use only today's columns, go on.

**What it costs.** A node sees no filter, so a scan without one fails too. So does one by Polars, which was right, but loads through PyIceberg. Both can read those snapshots through `/iceberg/rw`.

**What is left.** The bucket's metadata is the same for every engine, so there PyIceberg does as on any Iceberg table, and no node gets a request.
It finds no row on Apache's reference server either (`test_on_apaches_server_pyiceberg_filters_an_earlier_snapshot_by_the_column_that_has_the_name_now`).

**The tests.** The case `pyiceberg-travels-with-a-filter-on-another-column`, and `test_pyiceberg_scans_no_snapshot_in_which_a_name_meant_another_column`.
