# The directory

A token names four servers, and the view servers of that moment. Three bugs came of a client that knew no others: [`unnamed-server`](../bugs/unnamed-server.md), [`ticket-without-views`](../bugs/ticket-without-views.md) and [`client-outlives-view-servers`](../bugs/client-outlives-view-servers.md).
Now a leader sends each client [a directory](../../docs/protocol/protocol.md#the-directory), unasked.

| Option | Outcome |
| --- | --- |
| The game fetches another ticket | Built twice. The first way made an old example quit, and the second needed a new call |
| A longer token | It goes stale in a long session, and a backend may make its own |
| More fields in the Welcome | It goes stale too, and the Go client of `testing/promises` takes a longer Welcome for a broken one |
| A new type of Notice | That client, which was written from the protocol's page alone, takes an unknown type for its dismissal. Others may do the same |
| The client asks | An Input has no flag left. A `Client` does not know whether its `Watcher` gets views, and a client that is cut off can no longer ask |
| **A new kind of packet, sent in a round** | Chosen. Both clients ignore an unknown kind. A leader keeps one counter for each shard, and nothing for a session |

By arithmetic, a view server's name is one packet beside 400 States. Twelve servers take 84 bytes, once in 32 s. A cluster with no view server, and no server beyond a replica set, sends nothing.

The list ends at 60 servers, which is what one packet holds over IPv6. In a larger cluster, each client gets another 60.
