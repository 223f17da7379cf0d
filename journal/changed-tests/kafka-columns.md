# Records keep their keys, and times their nanoseconds

`FuzzRecords` (`internal/server/kafka`) called `toValues`, which dropped keys and headers and is gone. It now calls `checkRecords`, with the same seeds and the same checks of counts and values.
It also holds keys, headers and timestamps against kmsg, no longer lets kmsg fail in the headers, and demands the digest that `toValues` led to.

`TestAValueIsStoredAsItWasSentOrRejectedByName` (`internal/format/framed`) expected a reject for an Avro time of 1 ns in a `timestamptz`. That behaviour was never released, and [has changed](../r5-schema-registry.md).
The line now expects 1,999 ns to be read as 1 µs, and a new one expects -1 ns to be rounded down, as text is. `TestOddRecordsKeepWhatTheyHad` checks that the digits are kept.

Checked by someone who did not write the change: the fuzzer is stricter, with the same seeds and checks and three more. The Avro line is not as strict, since the product now rounds where it refused; both new lines pin exact values, on either side of zero. (I read the diff, and did not run them.)
