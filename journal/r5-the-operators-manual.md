# Cutting the operator's half of the manual

## The problem

Fourteen pages on running, recovering and judging a cluster had 33,000 words. Each fix had added its own sentence, so the procedure for a restore stood among some fifty special cases, and the README was two thirds known issues.
A review found sentences that could not be understood, and some that were false.

## Options

| option | verdict |
| --- | --- |
| Shorten each sentence, and keep the pages. | That is how they became unreadable. |
| Delete the special cases. | Many are limits that still hold, and cases and the list of promises quote them. |
| Move them all to the journal. | The journal is never brought up to date, so they would go stale. |
| **Pages to read, with references behind them.** | Chosen. A page has the procedure and the usual case, and `docs/reference/` has thresholds and rare cases. |

So the pages that a newcomer reads are far shorter, but **the total has hardly shrunk.** Only the figures of earlier builds left the manual: [one machine](r5-earlier-benchmarks.md), [separate machines](r5-earlier-separate-machines.md) and [other table formats](r5-earlier-rivals.md).

## The reference of metrics

It is generated from the source's syntax tree. Scraping a node would need a cluster, and would miss each metric with labels that has had no event yet.
A scan can miss a declaration instead, so the test also demands that every string which looks like a metric's name belongs to one. That found three metrics behind a local wrapper at once.

## What was false

- "No object of ours is ever changed": three kinds are overwritten.
- Nodes take turns at "each table's version pointer": it is each group's.
- No check from outside "covers full disks": the mixed history with faults of disks does.
- Writes in progress may hold "64 MiB": that is for each GiB of the node.
- The README's list of open bugs lacked three cases that are expected to fail with a wrong result: two of Kafka's clients that double a record, and a late request without a generation.
