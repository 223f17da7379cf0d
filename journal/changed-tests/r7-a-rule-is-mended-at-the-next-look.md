# A rule is mended at the next look

`TestAnotherNodeFinishesADeletionAndMendsARule` takes a topic's retention away behind the nodes' back, and waits two minutes for its table's rule to follow. The owner does that when it next looks for expired rows. Its first look comes within a second of the topic's creation, and with a retention of an hour the second comes 112 epochs later. So the test passed only if its change came before the first look. With a pause of 3 s before the change it failed.

The retention is now a minute, so there is a look in every epoch. The demand and the wait are the same. It passed 18 runs, and 6 with that pause.

A second reader found the same demand, for which a minute's retention is no help: the rule must be gone, not its rows.
