# `/readyz` and an unavailable shard

A model listed it as a bug that `/readyz` passes while a shard of projects has no majority. It stays so.

A load balancer asks whether another node would serve a request better. Any node takes any project, so a shard's outage is the same
through every node.

| `/readyz` would fail on | Result |
|---|---|
| Every node | A load balancer without a fallback turns one shard's outage into the site's. The example HAProxy falls back to any live node, and so loses its way to avoid a slow or stopping one. |
| The shard's remaining holder | Its requests reach the same shard through other nodes, and the site loses a third node's capacity when two are down. |

A node that is itself cut off already fails `/readyz`, because it cannot confirm its catalog.

The outage is a matter for alerts: `LegateSiteDegraded` fires when two nodes are down, and `LegateShardRecovering` when a copy does not
catch up. No alert names the shard.
