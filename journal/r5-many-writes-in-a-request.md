# Many writes in a request

**The problem.** Of the 225 µs that a write cost a node, 76 went to its request: system calls, TLS, HTTP and two hand-offs between goroutines.
A gateway has many depots' writes at hand, and had no way to send them together without giving them one name and one fate.

**One piece of logic.** A single write was one function that ended by answering its request. It is now an `incoming` that is screened, admitted, submitted and concluded.
`POST /v1/writes` takes each of its writes through those same steps, so a guard can't be missing at one door.

**Almost every step may wait:** a refusal for 400 ms, a paced client for its allowance, and a bad row for a look at the catalog.

| option | verdict |
| --- | --- |
| One loop | Not built. A thousand writes with a bad row each would hold up the rest for 20 s, and a paced client would wait for room that only the same loop can free. |
| A goroutine for each write | Not built. It keeps the stacks and hand-offs that the request is meant to save. |
| A second form of each step, which never waits | Not built. Each guard would be there twice. |
| One goroutine submits, another concludes, and more join only while calls are stuck (`oneByOne`) | Chosen. |

**What failed.** At first the goroutines that joined also waited side by side for a paced client's allowance, each with its own 400 ms of patience.
An idle node that was sent 10,000 writes twice landed 2,969 of them. A bundle's writes to one table are now admitted one at a time (`tableQueue`).

**Choices that the interface left open.** An unknown field in a heading is refused, as is a name in the request's headers, since either would let a repeat land twice.
Writes may land in any order, because uploads are hedged. The clients send a write alone if any of its rows could pass for a heading.
They retry only the writes that are left, together: sending those alone would multiply the requests just when a node is overloaded.

**Repeats.** Each repeat asked the catalog whether its table has rejects. A bundle of 10,000 repeats then timed those reads out on a crowded machine. Repeats now share them, and their looks at the history.

**What it gains.** At 12,000 writes/s a write takes 158 µs in place of 234, where the aim was 70. [The runs and the profile](r5-cpu-of-a-write.md#cpu) show what is left.
