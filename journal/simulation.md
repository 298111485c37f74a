# Simulation and mutation evidence

[docs/simulation.md](../docs/simulation.md) describes the model.

## Design

Tasks run to completion on one thread, which cannot express a pause between a query's read and its lease check, or a
task that hangs inside an event. Real threads that run one at a time could, at the cost of a context switch per event.
Instead, a hook in the job or the store calls the event loop recursively: the cluster continues while that stack frame
waits. Nested hangs end in reverse order, which only lengthens the outer one.

Consensus is a model of Raft's guarantees, because Ratis owns its threads and clock. Runs assign a prefix of the 16,384
key groups. A small run has about 40,000 events and costs 0.15 CPU-seconds on a loaded machine. The profile is flat; the
largest part, 16%, reads every completed checkpoint back.

## Runs

| Commit | Seeds | Workers | Result |
|---|---|---|---|
| `0a52073` | 0 to 100,001 | 1 to 7 | All pass: 763,383 faults, 390,259 attempts, 2.05M checkpoints read back, 48.9M answers checked |
| `0a52073` | 200,000 to 200,143 | 200 | All 144 pass |
| `0a52073` | 300,000 to 300,015 | 1,000 | 10 pass; 6 had not finished when their 4 minutes of machine time ended |
| After `44eefac` | Those 6, with more time | 1,000 | All pass, with 5M to 18M events each |

The simulation has found no safety violation in production code. It found one defect of progress, a storm of attempts
after a full restart ([coordinator.md](coordinator.md)). Its first six failures were errors in its own checks: it
rejected a legitimate refusal of a shuffle handshake, and it ordered two overlapping reads by their end times.

## Mutations

Each change was compiled over the production classes and run against the scenario tests, then against seeds from 0 until
one failed. None is in the repository. Seed numbers hold for the fault mix of that time.

| Invariant | Mutation | First failing seed | Check that failed | Failing scenario tests |
|---|---|---|---|---|
| C1 | A new attempt resets the ID counter | 3 | C1 | 0 |
| C1 | Trigger any pending ID, without allocating one | 0 | P2 | 2 |
| C1 | A deposed leader acts on its successor's entries | 2 | P2 | 0 |
| C2 | Complete with one acknowledgement missing | 0 | C2 | 22 |
| C2 | Accept a completion that is not pending * | 131 | C5 | 1 |
| C3 | Restore the second latest checkpoint | 0 | C3 | 18 |
| C4 | Checkpoint 0 skips each first record | 0 | P1 | 33 |
| C5 | Time out a checkpoint whose completion is in flight * | 148 | C5 | 1 |
| C7 | Ignore data in the store | not run | | 1 |
| L1 | Grant without a log write * | 25 | L3 | 1 |
| L1 | Count the lease from the grant's arrival | 258 | P4 | 0 |
| L2 | Report the new attempt before releasing the lease | 3 | L3 | 7 |
| L3 | Activate without waiting | 1 | L3 | 6 |
| L3 | A new leader assumes no leases | 56 | L3 | 1 |
| L3 | A new leader forgets evicted workers * | 70 | L3 | 1 |
| L3 | A closed socket ends the lease | 201 | L3 | 1 |
| L4 | No lease check | 3 | P4 | 7 |
| L4 | Check the lease before the read | 27 | P4 | 0 |
| L5 | No drift margin | 48 | L3 | 0 |
| L6 | Evict a silent majority | not run | | 1 |
| L6 | Ignore declared memory | not run | | 1 |
| B1 | Continue a channel on a new connection | 147 | P1 | 0 |
| B2 | No alignment | 0 | P1 | 10 |
| B3 | Sources ignore credit | none of 400 | | 1 |
| K2 | Survivors do not roll back | 0 | P1 | 12 |
| K2 | Treat a snapshot as completed | 4 | P3 | 2 |
| K3 | Drop an aborted checkpoint's delta | 0 | Corrupt block | 2 |
| K3 | Omit deletions from deltas | 0 | Corrupt block | 17 |
| K4 | Ignore manifests' references | 0 | K4 | 19 |
| K4 | Delete objects of a checkpoint in progress | 11 | C2 | 1 |
| K5 | Continue after a failed read | 11 | R2 | 0 |
| K6 | Do not restore watermarks | 159 | K6 | 0 |
| R1 | Adopt a prefetch of an older checkpoint | 0 | P1 | 4 |
| R1 | The same, only if it was still loading | 233 | Corrupt block | 0 |
| R2 | Serve without catching up | 6 | R2 | 2 |
| Q1 | A wrong owner says "not found" | 0 | Q1 | 24 |
| Q2 | The client accepts a lower attempt * | 31 | Q2 | 0 |
| Output | Drop an aborted checkpoint's output | 0 | P3 | 2 |
| Output | Publish only the latest checkpoint | 0 | Oracle | 0 |

\* These five survived the first 300 seeds and all scenario tests. The model was too kind: an isolated leader always
stepped down after 500 ms, appends were never held for long, replies to the client were never delayed alone, and a
change of ownership seldom met a change of leader. Those faults and `LeaderFaultScenarioTest` were added before the long
runs.

Two mutations survive 1,000 seeds, because a second mechanism covers each. Unit tests catch them:

| Mutation | Why the simulation passes | Test |
|---|---|---|
| Workers accept commands of a lower term | A deposed leader sends only committed facts, each fenced by its attempt or ID | `WorkerMembershipTest` |
| An abort does not resume blocked inputs | The next barrier resumes them | `DataflowCheckpointTest` |

C6 and K1 were not mutated: the simulation runs neither the start-up gate nor concurrent memory access. The K6 check was
added after the 100,000 seeds.

## Handoffs

An independent review read the handoff, added `HandoffFaultScenarioTest` (186 combinations of step, participant and fault), frequent moves,
savepoints and a 500 ms function timeout. The earlier schedule never let a call time out, and all its partitions healed, which hid two hangs.

| Defect | Found by | Fix |
|---|---|---|
| An attempt proposed just before the switch had an assignment relative to the old epoch. Applying the entry threw, in every coordinator | Seed 243 | The entry has no effect, and the leader plans again |
| A source task dropped the barrier if it had to wait for the redelivery after an abandoned call. The handoff stayed `COMMITTED` | Reading | The task ends its epoch only after it has sent the barrier |
| A leaving worker and its successor share no shuffle link, so nobody noticed a partition between them. The key groups stayed frozen or unanswered | Reading; 7 of the 186 cases | Keepalives on the transfer connection, with a 3 s timeout |
| A joining worker took its first `lag_ms` from the checkpoint's positions, which ignore held events | Seed 114 | It is also at least the members' lag.  |
| The barrier's checkpoint was completed without owning the store (C8) | Reading | The leader then collects no acknowledgements. Workers still upload their object |
| `keyflow rejected` could miss the held events of a moving key, if the new owner answered before the barrier and the old one after it | Reading; not reproduced | The request waits for the switch, and every member answers again |
| Each handoff reset the lag of a new split that had never answered | Seed 1,728 | The position carries the time since which it is unread |
| A joining worker that missed one peer delayed a drain by 35 s | 1 of the 186 cases | Quarantine after the first timeout |

Three more failing seeds were errors of the checks. An old owner that has not heard of the switch answers with the state at the barrier,
although a later checkpoint may be complete; its lag says so. A worker that has left may still hold a lease, which covers no key. An event whose call
never returned waits for an operator, as documented, so the simulated operator now retries those.

The checks were tightened too. A failed call used to excuse its key or record from R2 and Q3 for the rest of the run; it now does so only
in that attempt, and not once a checkpoint has applied the event. Splits that a handoff adds count for Q3. Scenarios that move key groups
assert that the attempt stays. The hung worker's scenario had been given 17 s more, and passes without them.

| Invariant | Mutation | Check that failed in `HandoffScenarioTest` |
|---|---|---|
| H1 | Send the barrier before its log entry | No progress |
| H1 | Move a split one record before the barrier | P3 |
| H1 | Do not move the replay position | Its scenario |
| H1 | Do not move the stages' clocks * | K6 |
| H2 | The old owner keeps answering | H2 |
| H2 | The new owner answers before the release | H2 |
| H2 | Omit the last delta | Q3 |
| H2 | The old owner's lag does not rise after the barrier | Q3 |
| H3 | A new leader does not send the barrier * | No progress |
| H3 | Announce the abort of the barrier's checkpoint * | No progress |
| H3 | The log admits a later checkpoint * | None, because the leader proposes none; `HandoffTransitionsTest` |
| H4 | Finish without a checkpoint | H4 |
| H4 | Checkpoint without the leaving worker | C2 |
| H4 | A closed old channel fails the attempt * | A rollback |
| H5 | Commit without the copies * | The unreachable worker joins |
| H5 | Commit without the connections * | The unreachable worker joins |
| H5 | Ignore an unreachable source | The worker gets splits |
| K3 | Continue the old owner's chain of deltas | Corrupt block |

\* These survived that class until a test was added for each.

A run now costs 0.29 CPU-seconds (1,700 seeds on 4 cores of a loaded machine), against 0.15 above. It has 59,000 events instead of 40,000, and
the leader has more components. The profile is still flat: the leader's step takes 25%, reading checkpoints back 10%, and checking answers 7%.

## Mutations of quorum leases

These replace the mutations of L1 and L3 above. Each was compiled by itself.

| Invariant | Mutation | Fails in |
|---|---|---|
| L1 | One grant is a lease | `QueryFencingTest`, `LeaseScenarioTest` |
| L1 | Count one coordinator twice | `QueryFencingTest` |
| L1 | Count a grant from its arrival | `QueryFencingTest` |
| L1 | Grant for any attempt | `LeaseGrantorTest` |
| L1 | Grant to a worker that is no member | `LeaseGrantorTest` |
| L2 | Keep the grants of an earlier attempt | `QueryFencingTest` |
| L3 | Do not wait for earlier grants | `LeaseGrantorTest`, `LeaseScenarioTest` |
| L3 | Do not wait after a start | `LeaseGrantorTest`, `LeaseScenarioTest` |
| L3 | Wait only for the coordinator's own `lease.timeout` | `LeaseGrantorTest`, `LeaseScenarioTest` |
| L3 | Grant more than the logged limit | `LeaseGrantorTest` |
| L3 | A shorter grant replaces a longer one | `LeaseGrantorTest` |
| L3 | A closed connection ends the grants | `LeaseGrantorTest` |
| L3 | Ignore a proof of death | `LeaseGrantorTest` |
| L3 | Grant only at the next heartbeat | `LeaseGrantorTest` |
| C6 | Grant before catching up | `LeaseGrantorTest`, `LeaseScenarioTest` |
| C6 | A sole coordinator has caught up once it is elected | `RatisLogTest` |
| L5 | No drift margin | `LeaseGrantorTest` |
| H5 | No grant for a joining worker | `LeaseGrantorTest` |
| L6 | Never lengthen a lease | `LeaseScenarioTest` |
| L6 | Keep a worker that gets no lease | `LeaseScenarioTest` |
| L6 | Evict although no worker has a lease | `LeaseScenarioTest` |

## Failure detection

Each change ran against `FailureDetectorTest` (*) and `FailureDetectionScenarioTest`.

| Invariant | Mutation | A test that failed |
|---|---|---|
| L10 | Never probe | `evictsLostMachineAfter300MillisInOneAttempt` |
| L10 | Ignore an accepted probe | `evictsPausedProcessAfter1100Millis` |
| L10 | Trust an untested route | `doesNotRollBackForPausesBehindAFirewallThatDropsProbes` |
| L10 | One unanswered probe suffices | `needsSeveralLostProbesEvenIfItsStallOutlastsTheProbeTimeout` * |
| L10 | Keep probing a paused process | `sendsNoFurtherProbeIntoTheAcceptQueueOfAPausedProcess` * |
| L10 | Count the coordinator's stall as silence | `doesNotCountItsOwnStallAsSilence` * |
| L10 | Suspect a worker as soon as it is probed | `keepsBrieflyPausedWorkerWhenAnotherMachineIsLost` |
| Exit | Probe a closed connection only once | `findsExitedProcessThatClosesItsPortAfterItsConnection` * |
| Exit | A refusal suffices, with an open connection | `takesRefusalForNoAnswerWhileTheConnectionIsOpen` * |
| L6 | Ended processes count towards a silent majority | None at first; now `doesNotTakeKilledWorkersForPartOfASilentMajority` |
| L6 | No new timeout after most workers were silent | `doesNotRollBackWhenTheWholeNetworkStalls` |
| L7 | Evict without a majority | `doesNotRollBackForAPauseWhileOnlyTheLeaderIsCutOffFromTheWorker` |
| L7 | A refusal needs no majority | `doesNotRollBackWhenOnlyTheLeadersFirewallRejectsTheWorkers` |
| L7 | Count a vote on an earlier silence | `ignoresAFollowersVoteOnAnEarlierSilence` |
| Speed | Poll the followers only every 500 ms | `evictsKilledWorkersAtOnceWithoutANeighbourOnTheirMachines` |
| Speed | A new leader counts from its election | `newLeaderEvictsAtOnceWhatItFoundSilentAsAFollower` |
| Timeouts | Ignore the gaps of machines | `countsNeedlessRollbackAndOutlastsTheSameGapAfterwards` |
| Timeouts | Learn from outages too | `learnsNothingFromAnOutageOrFromPauses` * |
| Timeouts | Ignore repeated pauses | `waitsLongerForAPausedProcessOnlyAfterRepeatedLongPauses` * |
| Timeouts | Ignore the worker count | `lengthensTheProbeTimeoutWithTheWorkerCount` * |
| Timeouts | Each worker's gap is an incident | `countsTheGapsOfOneMachinesWorkersAsOneIncident` * |
| Count | One returning worker makes a rollback needless | `doesNotCountARollbackThatOneOfItsWorkersNeeded` |
| Count | Any heartbeat is a return | `doesNotTakeDelayedHeartbeatsForAReturn` |

## Replicated checkpoints

An independent review read the protocol before its code existed, and then the code. It added `ReplicationChecker`, whose model of the surviving copies
shares no code with the coordinator, three faults, and an ordinal in each output record.

| Defect | Found by | Fix |
|---|---|---|
| After a handoff whose barrier checkpoint was aborted, a key's later output could be published before its earlier output | Reading; the ordinals then failed 26 of 900 seeds | Output blocks carry their barrier, and the manifest lists the changes of ownership |
| A worker that rejoined an attempt from the same checkpoint counted as the holder of output that another had adopted | Reading the protocol | Such a worker is no member of that attempt |
| A new leader could complete an upload that its predecessor had announced as aborted, and write its manifest in another order | Reading the protocol | An abort is logged first, and objects are in assignment order |
| A copy continued on a connection that the holder had not yet accepted, missed a barrier's changes, and was still confirmed | Reading the code; no seed | Such a connection starts with new seeds |
| An attempt that ended between taking its copies and adopting them freed them, so the next attempt fell back. The workers of one machine can be evicted in attempts 1 ms apart | Seed 965 | The copies return to the holder |

To order the output, a merge of all objects by barrier would need 200 open streams, or 8,000 ranged reads for 200 objects with 40 barriers each.
With the list of changes it takes 400 requests as before, and 200 more for each change (`OutputOrderTest`).

Seeds 0 to 3,999 then passed, with 29,048 faults, 302,508 replicated checkpoints, 2,560 promotions and 1,271 fallbacks, and so did 60 seeds with 24 workers.
A run has about 105,000 events. No seed has shown a wrong result of the finished code. Every other failing seed was an error of a new check, and each names a case in which a fallback is by design:

- The attempt was proposed before the latest replicated checkpoint committed, so its plan could not follow that checkpoint's copies.
- A loss directly after a handoff, before the next barrier. The replicated checkpoint is then also the durable one, but it is read from the store.
- A join or a drain by a new attempt, while the job refuses queries anyway.

Two more errors of the checks: an evicted worker may find its copies gone while it executes an outdated plan, and a handoff can end between a checkpoint's allocation and its trigger.

Each mutation was compiled by itself. A check in parentheses is the one that failed in `ReplicationScenarioTest`.

| Invariant | Mutation | Fails in |
|---|---|---|
| M1 | Acknowledge before the backups confirm | Scenario (a missing copy) |
| M1 | Complete with one acknowledgement missing | Scenario (M1) |
| M1 | Do not seed again after a failed connection | Scenario (key groups stay unprotected) |
| M1 | Continue a copy on a connection that is not yet accepted * | `DataflowBackupTest` |
| M2 | Cancel every upload at a new attempt | Scenario (the upload is aborted) |
| M2 | A worker treats a replicated checkpoint as durable | Scenario (P3) |
| M3 | Do not adopt output | Scenario (the oracle) |
| M3 | Keep adopted output that has become durable | Scenario (P3) |
| M3 | Adopt output twice in a repeated restore | Scenario (P3) |
| M3 | Keep output from after the restored checkpoint | Scenario (P3) |
| M3 | Publish object by object | Scenario (M3) |
| M3 | Restore although some output has no copy | `ReplicationTransitionsTest` |
| M4 | Always fall back | Scenario (M4) |
| M4 | Restore a replicated checkpoint below the durable one | `ReplicationTransitionsTest` |
| M4 | Do not list a promoted backup as the owner | Scenario (M4) |
| M4 | Do not strike a missing copy | `ReplicatedRecoveryTest` |
| R2 | A fallback sets no offsets to regain | Scenario (R2) |
| M5 | A backup applies blocks before their checkpoint completes | Scenario (a corrupt block) |
| M5 | A backup frees its copies at each attempt | Scenario (a missing copy) |
| M5 | An interrupted promotion frees its copies | `DataflowBackupTest` |
| M5 | A rollback discards the undo records down to the durable checkpoint | `DataflowBackupTest` |
| M6 | Wait for a silent backup without limit | Scenario (no checkpoint is replicated) |
| M6 | Never skip a barrier | Scenario (none is skipped) |
| M6 | A replicated barrier overtakes a stored one | `ReplicationLifecycleTest` |
| M6 | Do not reconnect to a backup | Scenario (no progress) |
| K2 | Survivors return to the durable checkpoint instead of the replicated one | Scenario (Q3) |
| K2 | A fallback keeps promoted key groups | Scenario (P3) |
| K3 | A promoted key group continues the stored chain | Seed 21 (a corrupt block) |
| K3 | A stored delta has only the last barrier's changes | Scenario (P1) |
| K3 | A stored delta keeps rolled-back barriers | Scenario (a corrupt block) |
| C3 | An upload stays pending after a fallback | Scenario (C3), `ReplicationTransitionsTest` |
| C3 | Accept the replication of an earlier attempt | Scenario (P2), `ReplicationTransitionsTest` |

\* It survived until a test was added for it.

One mutation survives: a stream that ignores `interruptedKeyGroups`. Each acknowledged barrier and each plan also forget a key group that the worker no longer owns,
so it matters only if a key group leaves and returns between two of them, which no test arranged until [bug 137](bugs/bug-137-interrupted-backup-stream.md).
