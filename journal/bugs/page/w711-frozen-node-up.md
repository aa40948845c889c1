# W711: A frozen control node was shown as up

**Found by** trying the page of 0.4.0 as a user would.

**How it showed.** With only a control node's own process frozen, the page and `cluster status` said "up" for minutes.

**Causes and fixes.** There were three.

| Who watched | Cause | Fix |
|---|---|---|
| Another node | `reachable` meant that the node's lane was connected. That is a process of its own. | Each node's loop sends a pulse a second on its lane (`src/node/pulses.h`). Five seconds without one count too. |
| The page of that node | Its requests had no time limit, so the last answer stayed. | The cluster's view waits 8 s. Any other request checks `/healthz` every 5 s, and ends if nothing at all is answered for 15 s. |
| `cluster status` | It only listed processes. | It asks `/healthz`, and waits 2 s. |

| Other way | Why not |
|---|---|
| The ledger's heartbeats | An idle node writes none, and they would cost a synced write each. |
| Nodes ask each other's `/healthz` | A firewall need not open that port between them, and a sound node would then look dead. |
| One time limit for all of the page's requests | An upload on a slow line, or a large query, may rightly take longer than any limit that is of use. |

**Tests.** W711 in `web/tests/outages.spec.ts`, and `tests/cluster/test_node_states.py`.

**Cost.** One message of about 60 bytes a second from each control node. 0.4.0 ignores pulses and sends none, so during an upgrade a new node calls an old one out of reach. Nothing acts on that.
