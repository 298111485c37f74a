# Bug: a removed source's event went to an unrelated new input

**Found by:** An independent tester (a model), on real processes.

**Symptom:** A rejected shipment was replayed as a return.

**Cause:** An equal type alone selected the input.

**Fix:** The type is no evidence once the event's source is gone and no source has a split with its name. This applies to held events too.

**Cost and limits:** Such an event stays listed or held. If a new source has a file with the same name, the type still decides.

**Test:** The two `RejectedRecordReplayTest.sendsNo*` tests. The tester's case passed on real processes, in one run.
