# A frame's pieces have one series

**The problem.** A large frame stopped part-way, and was sent again under its name, but without the rest of `error.name`. Its first rows landed again if it went as dicts, or under a token with another binding (`python-frame-doubles-without-its-errors-name`).

**Dicts** never asked whether a piece had landed. A named call now does, in the request by which it gets the generation. The node asks the holder for that, a cost that was not measured. A `Writer` does not ask, since it is there to save requests.

**A producer's frame** began in a series of its token, where older clients looked for it, and then handed over to a series of the producer. Between those two writes no other token could see it.
The hand-over is gone, and all pieces are the producer's. A frame that the other release has begun is refused, so it must be finished by the client that began it.

**A frame with a key** has no name that all tokens share, since a bound token's keys are its own.

| option | verdict |
| --- | --- |
| Let a bound token see other tokens' keys | Two depots that both use the key `monday` would then refuse each other. |
| Refuse every frame that needs pieces and has a caller's key | A job that has always used a key would fail on the day that its frame passes 16 MiB. |
| **Refuse that only under a bound token** | Chosen. Such a token has a producer to use instead, and all other tokens share their keys. |

A write that fits one request is still another write under another binding, like any key.
