# A test closes its server

`TestARefusedBodyThatNeverComesGetsNoLongerThanAnyOther` now closes its server at the end. A server keeps idle stacks until then, which `synctest` takes for stuck goroutines. Its request, its limit and its checks are the same.

Checked by someone who did not write the change: as strict. One deferred call is all that is new.
