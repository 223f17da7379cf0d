# Resuming a load without keeping state

`turntable load`, killed and run again, must land every row once, also from standard input.

A progress file can't do it alone: the kill may come between the write and the note. So the writes need names
anyway, and with names the file adds only speed. We keep none. An input is cut every 2 MiB at a row's end, and
piece N is sequence N of one producer. The question is what to name the producer after.

| the producer is a hash of | a bad row is corrected | the file has grown | standard input |
| --- | --- | --- | --- |
| the whole file | **earlier rows land twice** | **old rows land twice** | impossible |
| its path | resumes | refused | all inputs collide |
| its first piece | resumes | refused, but **under 2 MiB old rows land twice** | works |
| **its name and first row** | resumes | refused | works |

We chose the one that refuses when in doubt. Its price: two different files with the same name and first row need
`--as`. Its hole: editing the first row of a loaded file makes it a new file.

Pieces go one at a time. With several in flight, those after a bad row could land; correcting the row would then move
every later cut, and the load could never be finished.

3 million rows (156 MB of CSV), three local nodes, no added latency, one run each on a busy shared machine:

| | time |
| --- | --- |
| into an existing table | 6.6 s |
| into a new table, which reads the file first to infer its columns | 11.9 s |
| again, when all of it is there | 6.7 s |

So resuming costs as much as loading. Asking the cluster which sequences it has would be quicker, but would not notice
a changed file. Inference reads whole files because a column's type can't be changed, nor a table dropped: a `1.5` on
the last line would otherwise leave a half-filled table that can never take it.
