# Bug new: A job read fewer files than with 0.2.0 (`file-count-limit`)

**Found by** a developer (a model), on real processes. It was a cost of the fix of [bug 13](bug-013-oversized-log-entry.md).

**Symptom.** Of 20,000 files with short names, 14,664 were read, and status named the rest. 0.2.0 read all.

**Cause.** All positions share one log entry, which had at most 4 MiB, and they have grown since 0.2.0. `SplitBudget` also reserved only 128 bytes for a split's progress, less than a full fingerprint.

**Fix.** An entry may have 16 MiB, and each split reserves 256 bytes. That admits about 38,000 files. Runs with 32,000 then showed three steps that did not scale:

| Step | Effect | Fix |
|---|---|---|
| `Move` subtracted lists of splits | Workers were silent for 35 s at each handoff | Hash sets |
| A worker's probe opened every file | Handoffs were cancelled, as for an unreachable source | It opens at most 1,000 |
| `SplitBalancer` compared all of a worker's splits for each move | A joining worker blocked every leader for a minute | Above 1,000 splits, it compares 8 |

`WorkerConnection` also allows for a plan that is larger than its queue limit.

**Cost.** Each coordinator's write buffer has 16 MiB of direct memory. Entries this large are slow: on 4 cores of an overloaded machine, the term rose from 2 to 11 in 80 s with 32,000 files. The docs still advise hundreds of files.

**Tests.** `LogEntrySizeTest.addsAllSplitsWhoseActualPositionsFitInOneEntry`, an expected failure before, and `RatisLogTest.recoversACommandOfTheMaximumSize`. `WorkerConnectionTest`, `JsonLinesSourceTest.probesOnlySomeFilesOfALargeDirectory` and `AssignmentPlannerTest.movesHalfOfVeryManySplitsToAJoiningWorker` fail without their fixes, the last at its timeout of 120 s.

**Rerun.** With three coordinators, counts were exact for 20,000 and 32,000 files, and after a worker's kill and return. 0.2.0 read the 20,000, and had 20,592 of the 32,000 after 77 s. One run each.
