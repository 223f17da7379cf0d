# A slow etcd's stall may outlast the retries

`slow-etcd-gets-nodes-evicted` shows an open bug: with fsyncs of 600 ms, some writes wait over 15 s. Its depots give up 16 s after the load has ended, and its header excused the bug only if all writes had landed by then.
So the case failed whenever the same stall came late or lasted longer. Of 20 runs at a load average of about 300, 4 held, 13 showed the known bug, and 3 failed with 112, 428 and 1,290 of about 3,500 writes unacknowledged. None had an eviction.

For a while its header excused that form too. A second reader took that back, since it made the test easier: a stall for as long as the disk is slow would have counted as the known bug. **So the case can still fail on a starved machine.**
Two new checks have stayed, and no header excuses them:

- Once the disk is quick again, each unacknowledged write is sent again under its key, and must land.
- Every write must be in its table once, in the version that it was told. That used to be skipped whenever the known bug showed.
