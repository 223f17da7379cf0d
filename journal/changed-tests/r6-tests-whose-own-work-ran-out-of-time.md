# Two tests whose own work ran out of time

Neither has a fault. Both failed under the race detector at a load average of 150. Their limits and assertions are unchanged.

| test | what took the time | the change |
| --- | --- | --- |
| `TestStrangersWithLargeHeadersPushOutOnlyEachOther` | It makes thousands of TLS handshakes, one after another. | Its client resumes sessions, and uses the curve P-256. It sends as many strangers, with the same headers. The TLS half took 11.2 s in one run before, and 4.6 to 5.2 s in three after. |
| `TestNewsIsGaplessOrSaysThatItIsNot` | By reading: it asked about one table 401 times at once, which brought 70,000 records within one call's limit of 2 s. | It asks the same 401 questions eight at a time. After the trim it still asks all at once, which takes four transactions. |
