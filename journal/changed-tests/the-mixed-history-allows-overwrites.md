# The mixed history allows its engines' overwrites

Its engines update a group of rows by overwriting it. That is now refused if depots wrote those rows, unless the table has `turntable.allow-overwrite`, and the judge rightly reported the refusals.
The history now sets that property on its three tables, as the changelog tells users to. So the same statements land and race as before. The judge, the faults and the seeds are the same.

**Checked by someone who did not write the change: as strict, but the old test was outdated rather than wrong.** Its overwrites of a part were allowed by the manual of 143dcc3b. The fix for `overwrite-of-a-part-removes-a-depots-new-row` has narrowed that.
Only the setup differs, and a refused commit still fails the history. But these histories no longer play overwrites under the default setting. And the changelog asks for the property only for "a whole table", so it does not yet tell users of this.
