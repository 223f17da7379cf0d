# Planted bugs without patches

We replaced 639 patches with 36 bugs that the simulator plants between the machines and their world.

## The problem

Each patch took one line out of the code, and named a test that then had to fail. A patch finds its place by the line's text, so renaming one private name broke 22 of them.
59 commits of the last round had to edit patches. Playing them all cost an estimated 60 to 75 CPU-minutes.

## The options

| option | survives a rename | cost to the shipped binary | verdict |
| --- | --- | --- | --- |
| Keep about 30 patches | no | none | The tax is smaller, but falls on just the lines that a redesign changes. |
| Hooks in the code, behind a build tag | yes | none, but every reader of the protocol sees them | Not built. It needs a second build, too. |
| Change events and effects on their way, as `test/sim/bugs.go` did for 28 bugs | yes, since the compiler sees them | none | Chosen. |

Six of the simulator's rules had no bug, so nothing showed that their checks could fail: every peer's acknowledgment, a majority's writes, recovery, whole updates, admission and stamps.
Each has one now, and so do a reused incarnation and one table's trouble reaching another. A test fails if a rule has none.
Garbage collection and readers have planted bugs of the same form, in `internal/maintain` and `internal/bench`.

The check for a reused incarnation compared with the view's own count, which is the very thing that such a bug breaks. It now goes by the model's list.

## What is lost

Nothing shows any longer that each unit test can fail, or that a test covers each tuning rule of uploads and membership.
Restore, the Iceberg endpoint and the bundled store have no planted bugs now. The patches are in the history, at 52f489f5.

## The search

The search for a seed was serial. It now uses every core, in rounds that double. That alone was not enough: on eight cores of a machine at a load of 74 it took 127 s and 6 CPU-minutes,
mostly for two bugs that need 1,843 and 1,287 seeds. Short sweeps give those two a script that is aimed at them.
