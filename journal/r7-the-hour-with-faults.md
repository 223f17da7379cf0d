# The hour with faults

## The question for a short run

Written before the run. [The first hour](r7-the-first-hour.md) had no fault, no burst and no Kafka producer, and one machine can make only a third of the load.
**Which of the five events does the whole load not survive, and why?** The budget allows one more hour, so all events are first played in eleven minutes, on the machines that the hour will have.
Two of the twelve generators send through Kafka's door.

## The question for a second short run

Written before the run. The first collapsed when the zone went silent, so it showed nothing of the burst.
**With stranded writes in a room of their own, do eight nodes carry the load, and does a burst pass?**
