# Floods, recovery, and admission in the simulator

**Problem.** After [the connection layer](r3-4-connections.md), three one-core nodes were normal within 3 s of a flood in 4 of 9 runs, and kept 65 to 74% of their best
rate beside impatient clients or on a third of the CPU. The simulator did not run admission at all. **Recovery is now mostly met, and the 80% is still missed in those two cases.**

## Why

- **Checkpoints.** A flood leaves them owed, and in a profile after one they took a quarter of a node's CPU time. On one core each ran for Go's 10 ms ahead of every step of every write.
- **What is queued.** The generator has 16,000 connections, and all of them are waiting when a flood ends. At 17,000 writes/s they take 1.5 s to clear beside a load of 6,000, and 3.2 s beside
  the 12,000 of the case with a third of the CPU. So that case cannot be normal within 3 s unless some are refused.
- **Clients that hang up.** The same queue is about 1 s long, which is just the impatient clients' patience. In a profile of that flood, on a busy machine, accepting and closing connections
  took 37% of a node's CPU time, and serving requests 13%. A client that had gone counted as a long wait for only 10 ms, so the queue stayed where half of the clients gave up.
- **A store that takes 8 MiB/s.** The packs use all of it during the flood, and the checkpoints that are owed use all of it afterwards. This store lets a large PUT run up a debt, and refuses
  packs until it is paid. We read this from the store's code and the rates, and did not trace it.

## Designs

Writes/s in a flood of 15 s, and in brackets the seconds until normal. Four clusters ran side by side on 32 cores that ran nothing else, and each figure is one run. The runs vary
widely: in the first, the generator itself was up to 1.6 s late. They were made before the Parquet encoder was replaced, and the branch's last build was not measured there.

| design | 48,000 offered | the same, with 1 s of patience | 12,000 on a third of the CPU | 18,000, and the store takes 8 MiB/s |
| --- | --- | --- | --- | --- |
| before | 12,773 (5); 15,298 (4) | 6,126 (5); 12,168 (3) | 2,176 (over 7); 3,897 (5) | 9,515; 9,815 (both over 7) |
| A: checkpoints yield each millisecond, as scans do | 17,797 (2) | 10,227 (3) | 3,717 (5) | 9,872 (over 7) |
| B: A, and no refusing of one write in eight. Waits of over two thirds of that of the last client to hang up count as long, until the queue is empty. | 18,970 (2) | 12,705 (2) | 4,560 (4) | 9,680 (over 7) |
| **C: B, but that client is forgotten after 3 s** | 18,558 (2); 17,201 (2) | 10,131 (2); 12,435 (2) | 3,401 (6); 3,407 (2) | 9,875 (6); 10,137 (over 7) |

No node was evicted in these runs. We chose C although B's one run was better, since under B a single client that hangs up early could have the others refused for as long as the flood lasts.
The gain in recovery is A's. C's gain in rate is within the noise, and it was chosen because it has fewer rules. Its price is that a flood whose queue stays under 3 s gets no 429 at all, and that
a node peaked at 525 MiB in it, where it had peaked at 427.

```sh
turntable bench --cloud --node-cores 1 --warmup 3s --duration 22s --plain-rate 0 --rate 6000 --flood 48000 --impatience 1s
```

| not built | why not |
| --- | --- |
| One delay rule for both queues, of 400 ms | A refusal costs a third of a write, so refusing two thirds of a threefold flood leaves almost no CPU. Waiting to be read is free, and waiting for the store is not. |
| Reading the newest request first | By our estimate the 5,300 clients a second who then time out on each node would take 40% of its CPU. |
| Pacing maintenance's bytes on a store that throttles | It is one more controller. It is what that case needs. |

Since then [refusals wait](r3-2-account.md#on-a-quiet-machine). In three alternating runs of four clusters side by side, that changed no rate beyond the noise. A third of the CPU recovered sooner, and one flooded table later.

| | 48,000 offered | with 1 s of patience | on a third of the CPU | 48,000 to one table |
| --- | --- | --- | --- | --- |
| before | 12,840 (5); 14,540 (2); 14,910 (2) | 4,600 (3); 7,353 (3); 6,740 (2) | 1,849 (6); 2,624; 2,513 (both over 7) | 14,590 (1); 18,120 (3); 18,750 (3) |
| after | 15,050 (2); 13,260 (3); 13,160 (2) | 8,534 (2); 6,145 (2); 5,953 (3) | 2,416 (3); 2,548 (1); 2,167 (4) | 18,020 (over 7); 16,900 (3); 16,320 (over 7) |

So impatient clients kept under 60% of the patient ones' rate here. We have not found why the one table's recovery was late, and one of those two runs had no refusal at all.

## Admission in the simulator

Simulated nodes now screen, admit and release each write through the shipped `Gate`. A run fails if the account differs from the simulator's own count, or if a node with fewer than 192
writes in progress refuses one. Five planted bugs (`test/planted/admission-*`) show that it does. Pacing and the listener need goroutines, and are left out.

**It found a bug at once.** `18-budget-holds-while-messages-are-lost` did not recover: a thousand writes of one stream waited for an earlier one, they counted as a queue, and so the write that
they waited for was refused. The write path now reports how many such writes it has, and they do not count. The same report says whether the store is throttling, so admission's own copy of that is gone.

## Not solved

- Of 17,000 writes/s, impatient clients keep 60 to 73%, and a third of the CPU keeps 60% of its share. A flood of one table was not measured again.
- After a flood of a store that throttles bytes, p99 is still 200 to 900 ms for 6 s or more.
- On a machine with a load average near 80, the old build evicted a node once on a third of the CPU. Nothing here addresses that.

## Changed tests

`TestAQueueToBeReadIsRefusedOnceItStandsButNeverWholly` demanded exactly one refusal in eight, and seven in eight of a long queue. As `…OnceItIsLong…` it demands none up to 3 s, and then exactly all but 48 writes in progress.
