# Five scripts, under fifty seeds

Two are new with lanes, have no fault, and count the versions that need a second wait. Each failed under a few of the fifty seeds of `make sim`. Their expectations are unchanged.

- `25-checkpoints-and-large-writes-are-foreseen`: under four seeds a name's lookup outlasted its convoy's patience, which makes an anchor by design. Its store now takes 5 ms, not 25.
- `25-origins-agree-on-each-groups-uploader`: under six seeds it counted a new lane or an anchor. It now lets the lanes settle for 5 and 12 s, not 3 and 6. So it is **weaker** about how soon they do.

Three have faults. In none was a write lost or an answer wrong.

- `17-a-put-hangs-through-a-handover`: under one seed the holder renewed its claim just as the script invited another node, which rightly did not claim. The script then waited for ever with its PUT held. It now invites 20 ms later.
- `07-joiner-with-a-low-counter`: under five seeds the swap was held long enough to be sent again, and both copies were refused. It now takes one or two refusals, and not just one, which is **weaker**.
- `14-gc-races-a-forwarded-write`: its second half is new with lanes. Under three seeds it wrote between the failure of the last hanging probe and the next probe's answer, and got a refusal.
  That was the system's fault, so the script is unchanged. A probe's failure no longer counts if a later one has succeeded, and three unit tests now date the probes that they make up.

Checked by someone who did not write the change: 17 is as strict, though `invite` should rather offer again. 07 is slightly weaker, and should count distinct swaps.
Both 25s are **weaker**: one no longer covers slow lookups, and the other could hide lanes that settle slowly. A longer wait in 14 was refused, and the system fixed instead.
