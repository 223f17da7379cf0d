# The mixed history allows its engines' overwrites

Its engines update a group of rows by overwriting it. That is now refused if depots wrote those rows, unless the table has `turntable.allow-overwrite`, and the judge rightly reported the refusals.
The history now sets that property on its three tables, as the changelog tells users to. So the same statements land and race as before. The judge, the faults and the seeds are the same.
