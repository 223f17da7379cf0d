# An older Python client doubles a frame that this one began

**Found by** `python-frame-doubles-between-two-releases`, which had been eased. After this client had landed 199,999 of 200,000 rows, that of `143dcc3b` made them 399,999.

**The cause.** The two clients give a producer's pieces other names, and the older one knows only its own.

**The fix** (httpapi/frames.go). A node sees both. The note of who has begun a series also has the producer of such a frame, and the first piece in the older form gets `key_reused` once the later form's has landed.
It is asked for only in a space that the token may write to, so it tells nothing of others.

**Cost.** One PUT for each large frame with a producer. The node now knows two prefixes of the client's names, and can forget them once those clients are gone.

**What is left.** A frame that began on nodes of 57518ada has no note. An older client that sends dicts or one piece under the frame's own name is not stopped.

**The test** is that case, which plays `143dcc3b` again.
