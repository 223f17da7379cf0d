# Why a paused store or catalog died in `outages`

The independent check's `outages` scenario failed twice in round 2, because the store or the catalog died while it was paused, and logged nothing.
The first failure was traced to the launching shell's exit. The second was only suspected of that, and its record is gone.

When a process group loses its last parent elsewhere in its session while a member is stopped, the kernel sends SIGHUP. `up` gives each part a group of its own,
which stays attached for as long as `up` lives. But a part that the check had *restarted* shared the check's group, whose parent was the launching shell.
`outages` restarts both the catalog and the store just before it pauses them.

We ran the scenario on `e278847`, in the background of a shell that exited two seconds into a pause. Each cell is one run.

| | catalog paused | store paused |
| --- | --- | --- |
| the check as it was | **failed**: the members were gone | **failed**: the store was gone |
| the same under `nohup` | passed | passed |
| restarted parts in groups of their own | passed | passed |

A paused `sleep` showed the rest. It died of SIGHUP when the shell, or a subshell with job control, exited during the pause. It lived if the shell had exited before the pause,
if other children exited during it, or if it had a group or a session of its own.

**A wrong guess.** We expected the whole group to be signalled, as POSIX says, and so took the check's own survival as evidence against this cause.
On the kernel that we used, the stopped process died, while its parent and a running sibling saw no signal.

So both symptoms have one cause that reproduces at will, and it is in the check. That the second failure had this cause can't be proved without its record.
The check now starts parts as `up` does, and none of its limits, timings or assertions changed. We did not make the servers ignore SIGHUP,
since one that is started in a terminal should end with it.
