# Deploying a job: the leader's side

## Problem

A release of a job stopped all answers for 15-44 s: a savepoint, a restart of every node, a restore and cold code. An incompatible jar was refused only after the job had stopped.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| From which checkpoint does the new job start? | A replicated one, requested once all members are ready, also without backups | Always a durable one. It would spare the workers the old job's unsaved deltas and output, but the new job would replay the time of the upload, which on S3 alone can exceed the 0.3 s that a query may wait. Not measured |
| What if a source or a sink is removed, renamed or rebound? | That barrier is also saved, and no other starts meanwhile, for up to 3 s | Tagging output with its destination, and keeping unread splits in acknowledgements: two more formats for a rare change. Without either, a removed source would keep the position of the last saved checkpoint, and repeat up to a second of input if it returned |
| Is a deployment in progress in the log? | No. One entry changes the job, and the client repeats its request under the same ID | A phase in the log, as for handoffs. Nothing before that entry needs to survive the leader |
| What identifies a job? | A fingerprint of the jar's unique object name | One of the content. A return to an earlier jar has another schema history, and a deposed leader could delete a content-addressed jar that its successor had just stored again |
| What does `job.jar` mean afterwards? | Nothing, from the first deployment until `keyflow restore --configured-job` | Treating a changed configuration as a deployment: a machine image with an old jar would take the job back after a restart of all nodes. Removing the upgrade by restart: a log of 0.2.1 names a job that is in no store, and a source can be bound to other data only in a restore |
| How does a jar reach the leader? | In parts of 1 MiB, as Base64, into a file | One body. A node accepts the greatest body of any of its routes before it checks the token, so every connection could have held 512 MiB |
| What if the old job completes no barrier? | After 10 s, or at once if it has failed, the new one starts from the latest checkpoint | Refusing. The deployment is often the repair |
| The upload in progress at the change | It gets 1 s, and is then cancelled, as is a pending snapshot | Continuing it as in a recovery. A new leader would adopt it under the new job's descriptor |

## What went wrong

- The first design had no way to bind a deployed job's source to another topic: a deployment refuses it, and the restore that gives the positions ran the deployed bindings. Hence `--configured-job`. Its first test then hung, because workers had closed their configured jar.
- An import copied the savepoint's job into its manifest. A later restore without the log would have run that savepoint's jar.
- A stopped job waited for all standbys to prepare the candidate, but a worker that cannot load the running job prepares no other. So a lost jar could not be replaced.
- After a restart of all nodes, the job started on the first worker that had fetched the jar, because the join delay counts from the connection.
- The leader built the candidate's graph in its own JVM. A static array of 1.2 GB ended it, the command repeated the request at the next leader, and the quorum was lost, all in a `--check`. The definition now runs first in a child process with a quarter of the heap.
- A stage that kept failing could never be dropped, because it held new events right after each `set-aside`. Hence `--discard-held-events`. Setting them aside at the barrier would need a further step on every worker.
- A reference table without a topic passed all checks, and then stopped the input.

## Measurements

`keyflow bench --fault deploy --repeat 3`, smoke profile, with all processes and the generator on 4 cores of a machine whose load was about 90. The steady query p99 was 31 ms, so these are upper bounds.

| Deployment | Until all workers were ready | Last barrier to attempt | Queries refused or waiting |
|---|---|---|---|
| First | 3.5 s | 197 ms | 426 ms |
| Second | 1.6 s | 75 ms | 171 ms |
| Third | 1.1 s | 71 ms | 123 ms |

The checker found no violation. These runs precede the trial in a child process, which adds its start-up to the first column.

On a quiet machine with the dense profile (5.5 GB of state), the longest query wait in the first deployment of each cluster was 208, 500 and 164 ms at 852415c8, and 241, 284 and 182 ms at 7da9a2b3. The command took 1.5-2.5 s.

An added source with a backlog of 800,000 records refused the keys of an unchanged stage for 1.23 s. That is R2's wait for a small lag, which does not tell added splits from others.
