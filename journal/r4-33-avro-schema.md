# A manifest list of 600 bytes stopped every commit on a node, or killed it

**How it showed.** Six commits whose Avro schema had a nested default value took all of a node's places for commits, for good. Another schema, of 4 KB, took it past 2 GiB.

**The cause.** The library checks and expands default values while it parses a header, in exponential time, and before our check of the schema was asked.

**The fix.** We read the header ourselves, and give the library a new one with the codec and a bare copy of the schema: at most 1,000 types, no
attributes, and no references to named types. A copy leaves no room for two parsers to read the same text differently. It costs one more parse of each header.

**The tests.** `TestASchemasDefaultsAreNeverExpanded`, `FuzzAvroHeader`, and the cases `avro-schema-hangs-all-commits` and `avro-schema-kills-node`.

**The attack.** Schemas of 1 MB, with 140,000 objects or 900 long names, held. So did Iceberg's JSON bodies of many or deeply nested values.
