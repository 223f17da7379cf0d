# Fewer names are reserved for managed topics

`TestOtherDoorsReadAManagedTableAndDeleteItsRowsButCannotChangeIt` made a reserved name by adding a digit to a managed table's. [That is now a user's name](../r7-topics-that-kafkas-tools-manage.md#how-other-doors-are-kept-out).
It takes the name that another topic's table would have, and expects the same refusals of a rename and a creation.

A second reader compared the two forms, and found the test as strict as before.
