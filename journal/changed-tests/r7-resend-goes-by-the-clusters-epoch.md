# A resend goes by the cluster's own epoch

Python's `test_resend_says_when_it_lacks_writes` made its kept keys old by raising the highest epoch that the client had heard of. That is just what a client looks like after the promotion of an old copy, and then it must send them (`writers-hold-back-keys-that-an-old-copy-lacks`).

The test now lowers the epochs of the kept writes instead. It still demands `NotKept`, and that no row lands.

`holds-writers-resend-after-a-promotion` has only given its Go program to a part that other cases share.

A second reader compared the two forms, and found the test as strict as before.
