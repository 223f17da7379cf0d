# Rewriting the user's half of the manual

## The problem

Fifteen pages on writing, reading, engines and Kafka had 27,400 words. There was no tutorial, and no page said what an epoch or a generation is, though most used those words.
The rule for a write that arrives after a rename and a restore stood beside the first example of a write.

## The choice

As in [the operator's half](r5-the-operators-manual.md), pages to read come first, and references stand behind them. Seven pages of 8,600 words have the usual case and every trap that can cost a user data.
Eight references written by hand keep the thresholds and rare cases, in 16,800 words. **So the total has hardly shrunk.** Deleting those cases would have met the goal for the length, but they still hold, and tests rely on them.

## Generated references

| option | verdict |
| --- | --- |
| cobra's own generator | Not tried. It writes a page for each command, and each would repeat the six flags that all clients share. |
| an outside generator for OpenAPI | Not tried. It can't see the routes' rights or the errors' statuses, and `make test` should need only Go. |
| **a test in each package, which compares or writes the page** | Chosen. It reaches the private tables of commands, routes and errors, and adds nothing to the program. |

The meaning of each error code moved into `openapi.yaml`, so tools get it too.

## What was false

- "They don't notice a node that freezes in mid-stream", of the Go client's reads. The same page said twice that they do.
- The table of a node's limits gave the figures for 1 GiB as if they were fixed.
- The first draft of the new pages said that every alteration changes the generation. Running its examples showed that an added column does not.

## The commit in `turntable version`

Go puts the commit into the module's version only if the commit has no tag, and records nothing under `go run` or `-buildvcs=false`. The command now prints the recorded revision too, and `make build` links the commit in whatever Go's settings are.
Where neither applies, it says "unknown".

## Left as it was

The cases' docstrings name the new pages, but still quote the sentences that stood when each bug was found.
