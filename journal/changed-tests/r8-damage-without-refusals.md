# Random damage, without refusals

[Two cases were changed](a-partly-lost-write-is-refused.md) with no second reading. This is one.

- **`random-damage-costs-only-what-was-lost` had become looser.** Its 422 is narrowly bound, and better than the 200 that called a partly lost write a duplicate. But the client still can't send that write again.
  `random-damage-leaves-writes-that-cannot-be-sent-again` plays the same history and demands the 200. It is expected to fail only for that refusal, which it judges after all else, and it does.
- **`restore-gives-up-only-what-is-lost` was wrong, and is as strict.** It demanded that rows be gone which still had a copy in a pack. It now removes that copy, and demands the same.

Another reading agrees with both. The new case judges the refusals last, so they hide nothing.
