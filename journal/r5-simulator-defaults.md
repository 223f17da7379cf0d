# Simulating what ships

The simulator now runs stamps and the newest format, which showed three faults in the system and one limit that two PUTs in a row cannot meet.

## The problem

Stamps and format 4 were off in all 149 scripts, and in every sweep but one. With them on, seven scripts and one test failed. No rule of safety was broken.

## What was wrong in the system

| symptom | cause | fix | after |
| --- | --- | --- | --- |
| Without the store, writes under way were answered after up to 13 s. Three scripts demand 4 or 5. | A write that had landed waited 10 s for its stamp, and its node tried only the store that it had lost. | Such a node asks its peers again, and gives up after 1.5 s, as one that is cut off does. | All three meet their times. |
| A busy holder called itself slow (`TestNoNodeIsSlowUnlessItIsAlone`). | Its allowance for waiting on a CPU was an average of about four ticks, which were on time by chance. | The allowance is at least the average of about 64 ticks. | 2 runs in 10,000, where there were 9. |
| A holder that woke into a closed epoch refused a write that it could have uploaded again, in 2 of 50 seeds. | Its load told it of the new epoch before its heartbeat did, and only the heartbeat's counted. | The load's counts too. | None in 200. |

Our first guess for the busy holder was that stamps had added to its load. That was wrong: it happened without stamps too, in 2 of 1,000 runs. Stamps only changed which seeds have it.

The first fix has a price. A store that is away from every node for 3 to 10 s used to delay the writes that had just landed. They now get 504, and their repeats are recognized.

## What the design cannot meet

- **A hedged write within 100 ms,** on a store that takes 25. The hedge leaves after 37 ms, and then come its PUT, the swap and the stamp's PUT. That misses in 69 of 200 seeds.
  Sending every pack twice at once should meet it, but would double the PUTs at a light load. We did not build that. A write that waits for one PUT would meet it too.
- **No `unknown` when the store fails.** A write that lands between its two PUTs has no other true answer.

[The list of changed tests](changed-tests/simulator-defaults.md) says what those scripts demand now.
