# Roles are spread over zones

## The problem

Turns and uploads went to the oldest members. If the nodes start zone by zone, as in an update, one zone has the uploader and three of four turns.

## Options

| option | verdict |
| --- | --- |
| interleave the members by zone, and keep the rules | Ignores where the staying holders are, and gives a holder a successor in its own zone. Not built. |
| among equals, the zone with the fewest turns | Chosen, with the next. Alone it nearly always picks the failed holder's zone, since that has just lost a turn. |
| the last holder's zone comes last | Chosen. The successor keeps copies of the group's tables, which should outlive the zone. Nodes remember that zone after the eviction, so the node that got ready is the one that claims. |
| move a turn whenever two zones differ by two | Every failover would be followed by a second handover. A turn moves only from a zone above its share. |

A node's own number of turns still comes first, since a holder is limited by one core. Uploaders are listed so that the zones alternate.

Zones count only once every member has one. So nodes of two releases choose alike during an upgrade, and no format is needed: older nodes keep the view's unknown fields.

## Results

One run each, with three catalog members and three pack stores, on a machine with a load average above 200. There was no run without zones, so these show bounds and not a gain.

| fault | longest wait |
| --- | --- |
| a zone is killed; six nodes, through the others | 0.44 s |
| a zone is frozen | 1.08 s |
| a rolling restart | 0.26 s |
| the catalog leader's zone is frozen; nine nodes, and 130 depots with all URLs | Go 2.67 s, Python 2.28 s |

The clients do not use zones to choose a node. They ask one more node every 200 ms, which also finds a way round faults that follow no zone.
