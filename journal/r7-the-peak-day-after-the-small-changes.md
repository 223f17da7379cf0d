# The peak day after the small changes

## The question

Written before the runs. [The first runs on separate machines](r7-where-the-time-goes.md) found four things that give way. Filters, uploaders, the catalog's compactions, the owner's uploads and the readers' caches have since been changed.
One machine makes a third of the load, and the hot table's holder and the catalog don't shrink with more nodes. So only separate machines can say:
**with those changes, what gives way first within 20 minutes of the whole load, and what does without the lookups?** The answer orders the larger changes.
