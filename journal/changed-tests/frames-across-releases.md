# A producer's frame is finished by the release that began it

The Python client no longer hands a frame over from one series to another, so it refuses a producer's frame that an earlier client has begun.

- `python-frame-doubles-between-two-releases` used the client of `143dcc3b`, and demanded no double after the newer one had begun. It now uses that of `4b71e2c3`. In both directions, the other client must add no row, and the first must finish. It is **weaker** for `143dcc3b`, whose client would double the first pieces: the changelog says to replace it first.
- `python-cannot-finish-an-earlier-releases-frame-with-dicts` names its frame by a key, since that can still be finished. Its check is the same.
- `test_a_frame_that_the_last_release_sent_in_pieces_is_a_duplicate` is now `…_is_refused`. It still demands that no row is added.
- `python-frame-doubles-without-its-errors-name` also takes a `ValueError` for a refusal.
- `test_another_token_cannot_change_the_first_piece` gets its refusal as `Refused`, and not as `PartlyWritten`, since the first piece is now one write.

A second reading confirmed that the first is weaker, and found no way to mend it: an earlier client heeds only a name that depends on its token, and a write without rows can't take that name.
The client of `4b71e2c3` doubled nothing when it sent the same frame again, in either order and under either binding. But if it sends a frame of one piece, or dicts, under a name that this client has begun, those rows land again.
