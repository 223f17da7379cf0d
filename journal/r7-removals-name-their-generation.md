# A request that can remove rows or values names its generation

**The problem.** A request without `Turntable-Generation` set a retention rule of one hour, and its connection was cut. Its sender set the rule again, and corrected it to 90 days.
Then TCP delivered the first request, and rows expired (`late-bare-change-undoes-a-later-one`). A late delete or drop could reach a table's successor in the same way.

| option | verdict |
| --- | --- |
| Say in the manual that a bare request may act late | That was [the earlier choice](r5-requests-without-a-generation.md). It leaves a loss under default settings. |
| Demand the header of every alteration | A late rename or widening removes nothing, and can be seen and mended. Their users would pay for no gain. |
| Demand it only once the table has been altered, or its name has passed on | It is as safe, since until then there is one generation to mean. But a script would work for months, and fail after someone renames a column. |
| **Demand it of deletes, drops and new retention rules** | Chosen. The rule has no state, and a script meets it on its first run. |

**The refusal has the header to send,** so `curl` needs no other call. Sending it at once is safe: nobody reads the answer to a request that was given up.

The check of an alteration comes after its plan. So a drop of what is missing still gets 404 or 400, and a rule that the table has already still gets 200.
Both clients and the command line had always sent the header. Engines can't send it, and their commits name the table by its UUID.
