# Smaller bundles under the race detector

`TestEachWriteOfABundleKeepsItsOwnPromises` has no fault. Under the detector, on a crowded machine, not all of its 10,000 repeats once got a duplicate's 200. A node takes on only as many as it can in 5 s, and one run of three on two cores had a 504 after 20 s.
It now sends 2,000 there, which is **weaker**. CI still sends 10,000 without the detector.

Checked by someone who did not write the change: 10,000 do not hold under the detector on two cores. The failures at 2,000 were the node's fault, which refused a bundle for its own queue, and that is fixed.
