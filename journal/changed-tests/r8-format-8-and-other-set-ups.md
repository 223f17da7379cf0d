# Format 8, and other changes of set-ups

- `a-delete-during-the-upgrade-leaves-keys-in-a-copy`, `holds-a-mirror-follows-an-upgrade` and `parts/_unfinished_upgrade.py` expect format 8 after `finish-upgrade`, where they expected 7.
- `holds-what-each-release-stored-opens-whole`, `test/formats` and `test/upgrade` have `57518ada` as one more release.
- The model-based test's `load` says `--mix-with-kafka`, without which it now stops before a keyed table's first row that is not Kafka's. The same rows must come back. Its seeds also read in three more ways.
- `TestManagedTopicsOutliveTheCatalog` has two more checks.
- `real-debezium-loses-a-deferrable-keys-row-unseen` is no longer expected to fail.

A second reading found no limit, timing, load or seed changed, and no check gone.
