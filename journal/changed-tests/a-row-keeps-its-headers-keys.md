# A row keeps its headers' keys

`TestOddRecordsKeepWhatTheyHad` compares a row's hidden columns byte for byte. Its record with a header's key that is not UTF-8 now also has [a note of that key](../r6-consumers-got-other-values.md), before its nanoseconds. Only those bytes were added to what the test expects.

**Checked by someone who did not write the change:** as strict, by reading. It still compares every byte, and the old note, `01 05`, ends the new one. The old test was not wrong about what a read shows. It pinned a stored form that lacked the key as it was sent.
