# Slack for a silent zone that has the catalog's leader

**The problem.** `holds-depots-leave-a-silent-zone` allows 3 s, took 2.3 to 2.7 s, and failed once in CI. Two waits add up in it. A depot's write waits at a healthy node for the catalog's next leader,
and its next write, which is overdue by then, goes to a silent node.

**The nodes** looked for another leader only once a heartbeat was a second late. Each survey then waited 400 ms for the silent member before it acted, and paused for 100.
Now they look after half a second, ask the members that answer again every 100 ms, and act on a new leader at once.

**The clients** gave a silent node twice the time that it took to find a ready one. If they asked the zone's other two nodes first, that was 0.75 + 2 × 0.6 s.
Now the doubling covers only the question that was answered, which makes 0.75 + 0.6 s. The soonest that a node is left is the same as before, and so is the number of questions.

| at a load average of 30 to 130 | before | after |
| --- | --- | --- |
| the longest write through healthy nodes, eight runs each, side by side | 1.37 to 1.82 s, median 1.48 | 1.00 to 1.47 s, median 1.21 |
| the case's longest wait, with both changes | 2.5 s in one run | 1.36 to 1.62 s in eight |

**Not changed:** the election timeout of 0.75 to 1.5 s, since a shorter one would depose leaders on busy machines. A split vote costs that once more, and could still take a write over 3 s. None of these runs seems to have had one.
