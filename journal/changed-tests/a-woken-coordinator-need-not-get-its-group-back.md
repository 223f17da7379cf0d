# A coordinator that wakes need not get its group back

`TestACoordinatorThatWakesCommitsNothing` failed on its first run, before it was committed. After the pause it waited for the node to coordinate the group again.
But jobs are placed by incarnation, and the node comes back as a new one, so the group may stay where it is. No check of an offset or an answer had failed.

It now waits, for as long, until the node has joined again. It then makes its last two checks through that node as well as through the other. The pause, the commits and the limits are the same.
`TestTwoNodesThatBothCoordinateContradictNothing` covers a node that coordinates again with old state in its memory.

The new case `holds-kafka-offsets-outlive-an-old-catalog` could not be played at first, because its `restore` lacked `--overwrite`. Only that flag was added.

**Checked by someone who did not write the change: strict enough, as far as can be seen.** The first form was never committed, so the two could not be compared.
Nothing promises that a node gets its group back. The test still demands that the woken node acknowledges neither commit, and that the offset stays 20 throughout. The case gained only its flag.
The same commit loosened two tests without faults in `test_groups.py`. The lag is exact again, and kafka-go stays out of the group of different clients.
