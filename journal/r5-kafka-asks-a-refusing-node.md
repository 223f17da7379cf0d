# Kafka producers kept asking the node that refused them

**The problem.** Three mixed histories failed in one run of CI, whose output was lost. On starved cores they failed again, with Kafka records that waited 17 to 21 s. There were two causes.

- **Producers ask their idlest node for leaders.** A node that refused writes hung up on that request, so that they would ask another. But it stays the idlest, and they came straight back.
  With a store of 400 ms, kafka-python waited over 15 s in two runs of three when a node lost the catalog, and in one of three when it lost the store.
- **The JVM got almost no CPU,** and took up to 18 s to start. Linux shares a core evenly between sessions. Each restarted part had one of its own, and all tests shared one.

| option | result |
| --- | --- |
| Hang up on the client's next sign-ins, so that it backs off from this node. | Not built. kafka-python 3 backs off only when TCP fails. |
| Close the port while refusing. | Not built. After an outage of all nodes, kafka-python would sleep for up to 30 s. |
| Always answer, and leave this node out of the brokers. | Not built. If the others are the ones that died, the producer is stranded. And a node without peers can't ask where a producer without an id must stay. |
| **Answer once for each refused batch that has an id.** The node leads nothing in that answer, but stays listed. | Chosen. The same stalls were 1.6 to 5.2 s in four runs. |

A batch with an id may go to any node, so an old view costs only a retry. Producers without ids are still hung up on.
A node that can't give out a producer id now hangs up too, for the same reason. That was found by reading, and no run showed it.
