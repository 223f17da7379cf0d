# A new follower was taken for one that resumes

**Who found it.** The independent test of the clients' fixes. It got rows that were deleted before it began, and once any were erased it could never begin.

**The cause.** Go can't tell an `After` of 0 from none, and took a generation for the wish to resume. Python passed a bare `after=0` on to a keyed table whose first changes were erased.

**The fix.** Go resumes from 0 only with `Changes`, which is how it spells `after=0`, and which `--after 0` sets. Without a generation, Python starts with the present rows if the changes since 0 are gone.

**The tests** are `a-new-follower-is-taken-for-one-that-resumes` and `TestAGenerationAloneResumesNoFollower`.

**What it costs.** Nothing.
