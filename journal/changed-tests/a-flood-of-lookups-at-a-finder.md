# A flood of lookups at a finder

`TestOneTokensFloodGetsNoOtherRefused` called `Ask` for thousands of lookups at once, which stood for clients that give up. `Ask` now has places of its own, which would keep those from the finder.
So each of its clients first sends a lookup that it gives up at once, and then one that it waits for. The finder gets the same flood as before, and the other token must still never be refused.

A finder now takes a lookup's place within `Open`. So the delay of these tests' finders comes after that, where it still holds the place.

A second reader found it as strict as before for all that the manual promises.
