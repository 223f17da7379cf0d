# Finding the catalog's leader at rest

`leader` in `test/cases/parts/_slow_disk.py` takes the member that sends the most, and gave up unless that was twice as much as the next.
An idle leader sent 1.6 to 2.2 times as much in six samples, three of them below 2. So `holds-depots-leave-a-silent-zone` often stopped before its fault.

It now asks for 1.3 times as much. It picks the same member, and no case's faults, limits, timing or load change.

Checked by someone who did not write the change: every promise is judged as strictly, and the same member is picked. The guard against harming a follower by mistake is weaker, since its margin is smaller.
