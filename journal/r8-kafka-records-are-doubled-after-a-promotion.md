# Kafka's records were doubled after a promotion

**Known** since the mirror was made: no node can recognize a record that is produced anew, so a sender that went by `resend_from` doubled those that the copy had.

**The fix.** The promotion prints each topic's last kept offset, with the topic's shift. A sender was told each record's offset, and sends again only the higher ones.
The first try took the offset of the restored table's end. The test showed that to be billions too high in a second run, since the first had made the offsets jump. It now goes by the cut.

**The test** is `kafka-records-are-doubled-after-a-promotion`.

**What is left.** A record that got no answer has no offset, and may be there.
