# Parts that linger after their upload has failed

`TestPartsGoSideBySideWithinTheNodesBudget` counts the parts that are open at its server, and has one of three uploads fail. That upload then hangs up and gives its spare buffers back, while its parts may stay in the server's handler for 30 ms more. If another upload borrowed a buffer in that time, a sound node was counted as over its budget. This was found by reading, and did not happen in 150 runs.

From the refusal on, the test now counts only the two other uploads, and allows them one part less than the three had.

A second reader found the bound the same until the refusal, and from then on the lowest that a sound node keeps.
