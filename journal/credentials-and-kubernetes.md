# Credentials, client addresses and Kubernetes

## Reloading credentials

Nodes read their TLS files and tokens once, so each renewal restarted every node, replacing the authority stopped the cluster, and
all certificates of a cluster expired in the same second without a warning.

| Option | Result |
|---|---|
| `WatchService` | Not built. Kubernetes replaces a link to a directory, and network file systems send no events |
| Compare modification times | Not built. A copy can keep them, and the five files are a few kilobytes |
| SIGHUP | Not built. Nodes ignore it, and nothing sends it when a mounted secret changes |
| Read the contents every second | Chosen |

A change is loaded once three polls have seen the same content, because a prefix of a token file or of a list of authorities can be valid.
The TLS files form one unit and each token file another: with one unit, a broken certificate would keep a withdrawn token valid.
A replacement is checked as a peer would check it, with the node's own authorities. The start omits that check, as before, because there is nothing to fall back to.

Netty's contexts are rebuilt, and each connection takes the present one. Ratis builds its contexts once, so it gets a key manager and a trust manager that delegate.
A handshake asks for the chain and the key in two calls, so an alias names one version of both.

Open connections between nodes are not closed when their authority is removed. After an ordinary rotation, every long-lived connection
has an old certificate, and closing the shuffle's would roll the job back. So a revocation ends with a rolling restart.
Client connections are closed when their token is withdrawn: a RESP connection presents it once, and would otherwise read forever.

## An address for clients

The location table had one address for each worker, which also served the witnesses' datagrams. With a forwarded TCP port in the table, those datagrams would
get no reply, and queries would wait for heartbeats. So workers keep a second table with advertised addresses, which is never sent.
Kafka's design, a table for each listener, was not built: it needs a second pair of ports and a second encoding of each reply that names an owner.
The cost is that clients inside the network use the forwarded address too.

## Rollouts

Measured with the API server and the controller manager of Kubernetes 1.34.3, by setting the pods' readiness through the API. No kubelet ran.

| Case | Result |
|---|---|
| The manifest of 0.2.1 with `restricted` enforced | No pod is created. The present one gets all 9 |
| Eviction with one or two coordinators not ready | Refused by the budget |
| `rollout restart` with coordinators 0 and 1 not ready, and only the budget | Coordinator 4 is deleted, which leaves two of five |
| The same with the admission policy | Refused, and continued by itself once coordinator 1 was ready |
| The same with one not ready | One pod at a time, never fewer than three ready |

The first guess was that five replicas and a budget suffice. But a rollout deletes pods without the eviction API, and with `Parallel` it ignores pods of lower ordinals.
`OrderedReady` waits for all of them, but cannot start a cluster, because the first pod is not ready without a majority. `OnDelete` makes `rollout restart` do nothing.
A `preStop` hook can only delay the end of a pod that is already deleted. The policy reads the budget's count of ready pods, which can be a moment old.

## Stopping all nodes

A coordinator exits at once on SIGTERM, so draining workers waited `worker.drain-timeout` for a leader. A shorter timeout would also end drains during a slow election.
A worker now gives up if it has heard no leader for the contact timeout, and too many coordinators for a majority have closed or refused their connections.
Silence alone does not count, because a paused coordinator can return.
With three coordinators and three workers on four shared cores, all six processes had exited 2.5 s after the signal, in one run.
