# How a node proves its cluster, store and role

In c92d8e4, a certificate of the authority was the only condition for taking part. A worker with staging's `checkpoint.uri` made all retained checkpoints unreadable.
A staging cluster that listed one of production's coordinators caused up to 115 elections in 40 s, and once wrote its own entries into production's log.

## Cluster

| Option | Outcome |
|---|---|
| A configured name | Not built. Existing and copied configurations would all have the same one |
| A hash of `cluster.coordinators` | Not built. Coordinators change their addresses |
| One Raft group ID per cluster | Not built. It names the log's directory, and Ratis needs it before an empty member can ask its peers |
| The ID in a certificate | Not built. It needs TLS and new certificates |
| The log's cluster ID, in each connection or request | Chosen. Every existing cluster has one |

Our transport sends the ID in a first frame, and does not wait for the peer's. Ratis has no hook for the headers of its gRPC clients, so the ID is an unknown protobuf field of each request.
A coordinator with an empty log adopts the ID in the poll of the start-up gate. Before a new cluster has an ID, a member accepts only the random process IDs that it has found at its peers' addresses.
Two clusters that start for the first time together, and list each other's coordinators in both directions, were taken for one until [0.2.1](bugs/bug-011-overlapping-new-clusters.md).

A worker used to exit when any leader rejected its cluster ID, so a reused address could stop a whole cluster. It now needs a majority of foreign coordinators.

## Store

| Option | Outcome |
|---|---|
| Compare URIs | Not built. An unmounted share has the right URI, and two mount points of one share differ |
| The worker reads the latest manifest | Not built. A copy of the store has it too, and reading shows no permission to write |
| The worker writes an object, and the leader lists it | Chosen. One listing serves all joining workers |

The worker remembers the acceptance and reports it in heartbeats, so the log has no new entry and a new leader needs no store. The cost: a worker that starts during an outage of the store owns nothing until it ends.
For a share that is unmounted later, the leader lists each checkpoint's objects before it writes the manifest. A missing object counts as a decline, so the existing rule removes a worker that alone fails twice.

## Role

Only a worker's certificate is marked, so those of c92d8e4 and of other authorities keep both roles. Workers still have to verify the admin token, because it may read state; they get its SHA-256 digest.
Until [0.2.1](bugs/bug-009-raft-certificate-roles.md), Raft's clients checked only the server's host name, not its role.

## Unfinished handshakes

Refusing connections at the limit would let silent ones lock out the nodes. Closing the oldest gives a node only the time in which a flood fills the table. So the host with the most pending connections loses its oldest.
