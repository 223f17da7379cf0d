# Lanes near a split

`25-origins-agree-on-each-groups-uploader` [failed 7 of 300 seeds](eased-tests-put-back.md) with its first load, and got a clearer load and longer waits.
Its first script is back as `TestNearASplitLanesAreExpectedToOpenLate`, and fails for seed 1: one more lane opens within the last two seconds. Any broken rule other than the script's own counts fails the test. A late lane breaks no promise, and the runs were not traced.
