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

A name with one address, an IP address and a proxy from the environment all keep the one pool that they had. The case now holds. No real replicated store has been tried.
