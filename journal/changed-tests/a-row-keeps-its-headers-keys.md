# A row keeps its headers' keys

`TestOddRecordsKeepWhatTheyHad` compares a row's hidden columns byte for byte. Its record with a header's key that is not UTF-8 now also has [a note of that key](../r6-consumers-got-other-values.md), before its nanoseconds. Only those bytes were added to what the test expects.
