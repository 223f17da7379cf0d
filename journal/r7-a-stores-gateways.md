# One hung gateway stopped all writes

## The problem

A replicated store's name has several addresses. Go's dialer takes the first that accepts, so every connection of every node went to one gateway. When that one hung, nothing was acknowledged for the 30 s of the case
`a-hung-gateway-of-the-store-stops-all-writes`, and the two sound gateways got no request.

## The options

| option | verdict |
| --- | --- |
| Shuffle the addresses in the dialer | Not built. A pool hands out any idle connection, so a third of the requests and of their retries would still hang for 2 s. |
| A new connection for each retry, as Amazon advises | Not built. It helps only after the timeout, and not a hedge. |
| **A pool for each address** | Chosen. A request takes the least busy, so a hedge goes elsewhere by itself, and a hung gateway is avoided from its first stuck request on. |

"Least busy" alone would favour a gateway that fails quickly. So one that fails, or owes an answer for 0.3 s, is passed over until a HEAD that no caller waits for has passed.
Equals are taken in a fixed order, which each node draws, so that a light load does not keep eight pools warm. Amazon names other addresses in each answer, so there a gateway stays for as long as it answers.

An IP address and a proxy from the environment keep the one pool that they had. The case now holds. No real replicated store has been tried.

## What was wrong at first

| fault | what happened | now |
| --- | --- | --- |
| One of three addresses led to a snapshot | A busy PUT sent its check to the other two, where it passed. Acknowledged writes were not in the right store. | Each gateway has its own checks. |
| A name with one address moved to a snapshot, while the right store still answered | One pool had connections to both. Acknowledged writes were lost in two runs of four, and in the release before too. | A single address is a gateway like any other. Nine runs of nine hold. |
| Two IPv6 addresses dropped packets, and the IPv4 address worked | The node never reached the store, though the release before did. | Both families give gateways. We first fell back on the name, but that pool mixed disks again: the case above then failed twice in six runs. |
| Two of three answered 403 | They were the least busy, and 131 of 238 writes failed. | A 403 counts as a failure, and a new address gets a trial first. None of 180 failed. |

Over TLS, two of three gateways also hung, hung only for PUTs or HEADs, answered 500, 502 or 429, reset, had another's certificate, or never shook hands. No write failed.
One that answers 404 to everything looks like an empty store, so nodes refuse writes while it is in the name. We tried passing over a gateway whose check had failed, and dropped it, since the nodes' own look at the marker refuses all the same.
