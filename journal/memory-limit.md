# The memory limit

## Problem

In release 0.1.0, `worker.state-capacity` limited only assignments, and was off by default. State grew until the kernel killed
a worker. Equal workers reach their limit together, so all three died within 0.6 s.

## Where the limit comes from

| Option | Result |
|---|---|
| The JDK's `OperatingSystemMXBean` | Not tried. We need the limits of ancestor cgroups, and a use that excludes the page cache |
| The limit divided by the worker count | Ignores Kafka and the coordinators of a local cluster, and starves a large worker beside small ones |
| The worker's resident memory plus an equal share of what is free, in the tightest cgroup or the machine (chosen) | Covers other processes, a resized container and a move to another cgroup. Read twice a second |

The process locks give the worker count. The capacity is half of what the JVM leaves, because a snapshot can be as large as the state:
after a backfill, a migration, or with `worker.delta-checkpoints` off. A configured capacity may use 85%. The second check then
matters: allocated memory plus an estimate of the next snapshot, which pauses the input and requests a checkpoint.

## Pausing

The pause is the signal that a full output buffer already sends upstream. Withholding credit instead would stop the barriers
behind the records, and with them every move that could add memory.

**The first version overshot.** It paused at 90% and left the rest for records in flight. Under a real limit of 900 MiB per worker (cgroup v1),
with a backlog of small events that each add 2 kB, three workers reached 283-284 MiB of a capacity of 282-283 MiB, and stopped only because the input ended.
A restarted worker could then not take its share back. The shuffle queues and one Kafka poll hold several MiB of input each.

Now the queues and the poll shrink with the remaining capacity, divided by the measured growth per input byte (at least 32). One run each, three workers:

| Each event adds | State at the pause, of 283 MiB | Peak resident memory | After a kill, a restart and two added workers |
|---|---|---|---|
| 2 kB | 263-264 MiB | 758 MiB | All 501,000 keys; no process killed by the kernel |
| 100 kB | 259-264 MiB | 768 MiB | All 11,000 keys; no process killed by the kernel |

If the records in flight still do not fit, the attempt fails instead of the process, and the next one starts with the measured ratio. No run has reached that path.

Each attempt of a full job reads a little before its pause arrives: the restart above added 5 MiB per worker.

## The cascade

The leader plans with the capacities in the workers' latest statistics, and checks a cached plan again each second. Before, a plan from an earlier
suspicion could be used long after it had stopped fitting. While the survivors cannot hold a lost worker's state, they serve their own keys and the rest wait for a worker.

A paused stage did not forward the catch-up marker, so a full second stage would have kept a recovery from serving. It now forwards the marker with its previous watermark.

Assignments remain even by key group count. One small worker therefore pauses a job whose other workers have room.

## Backups

A backup doubles a worker's state, but unlike that state it can be given up, and it is never part of a snapshot.

| Option | Result |
|---|---|
| Count backups as state | The first placement did. The capacity is half of the memory, so `dense` would have needed 7.6 GB per worker beside the JVM for 1.4 GB of state |
| Leave it to the leader's placement | It sees neither logs nor snapshots, and plans every 5 s. A backlog would pause the input for the sake of a backup |
| Both the placement and the holder (chosen) | The leader places backups up to 62% of the memory and keeps them up to 70%. The holder compares its estimated peak with the limit at each frame, and five times a second |

The holder first requests a checkpoint. At 90% it closes its newest backups' connections, and frees the copies once a checkpoint completes without them, so that the log never lists a missing copy.
At 96% it frees them at once, which at worst makes a recovery fall back. For a minute, it accepts that owner again only if the size that it dropped fits below 85%, or it would seed and drop in a tight loop.

A promotion allocates nothing. The seeds that follow it are subject to the same limit, so a loss costs the survivors their backups and not their processes.

Three real workers with 1,080 MiB each held 548 MB of state under load, and one was killed twice. Both recoveries were correct, the survivors dropped four backups, no input paused, and
no process exceeded 982 MiB. With 1,000 MiB, the second loss left a survivor at 97% of its capacity with its own state, and the input paused as it should; no process exceeded 918 MiB.

Frequent barriers had silently disabled the estimate of the next snapshot, which counted only the changes since the last barrier. It now adds those of the earlier ones, and the key groups that must be stored whole.

## Whose memory counts

The limit used to be the tightest of all cgroups and the machine, less what every process there used. On a Kubernetes node whose other pods left 1.5 GiB, a capacity of 3,072 MiB fell to 27,
all backups were dropped and all input paused. Now only the innermost cgroup with a limit counts its usage, and with a configured limit only the worker's own cgroup does.
The price: if an operator reserves more than the machine has, the kernel ends a worker where it used to pause.

A grown heap also lowered the capacity, for good, because G1 shrinks only in a marking cycle. The worker now requests one, and derives the capacity from the least JVM size of the last 60 samples.
The allocatable memory still follows the present size, since those pages really are in use.
