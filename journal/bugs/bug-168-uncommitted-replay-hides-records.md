# Bug 168: a replay that never committed made a restore without the log drop its records

- **Found by** an independent tester (a model), with `uncommitted_replay_hides_rejected_records.py`.
- **How it showed.** A former leader wrote its replay and catalog under the sequence of its successor's. After a lost log, 10 of 20 records were neither listed nor in the state.
- **Cause.** `PredecessorRecords` took every replay below the checkpoint's sequence for applied, and omitted the lines that any catalog removed.
- **Fix.** Each catalog lists the replays that its commit confirms, and a restore ignores the others up to the catalog that has a commit marker. Up to that marker, an applied replay removes no line: the marked catalog alone decides, also in a store of 0.3.0.
  If the log is lost before the marker is written, and two catalogs have one version, the store does not show which has committed. Their remaining records are then listed as `ambiguous`.
- **A trap.** Release 0.3.0 copies unknown fields into its next catalog. So the list carries the sequence up to which it is complete, and is not assumed to reach its catalog's version.
- **Cost.** About 60 bytes in the catalog for each retained replay, of which there are at most 1,000.
- **Test.** `FormerLeaderTest`: `uncommittedReplayChangesNoRecordAfterALostLog`, `recordOfAnUncommittedReplayIsListedOnceAfterALaterReplay` and `recordIsAmbiguousIfNoMarkerShowsWhichReplayHasCommitted`.
