# Two clients that get nothing (open)

The independent tests of the fixes found both. No fix has been tried for either.

**kafka-go's consumers stall while the first node in their list is cut off.** By reading, a node that refuses writes still lets clients sign in, and kafka-go asks only the first that does so for its coordinator.
The case is `kafka-go-never-leaves-a-cut-off-first-broker`.

**ClickHouse gets 404 from the store for every table of `/iceberg/rw`.** That has [been fixed since](r6-clickhouse-through-rw.md).
