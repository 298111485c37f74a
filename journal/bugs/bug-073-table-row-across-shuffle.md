# Bug 73: A stage saw an older table row than its source

Found by an independent tester (a model). 3,752 of 30,000 events saw a row go back between `map` and their stage.

**Cause.** Shuffled records carried no table version.

**Fix.** A connection sends the table offsets, if they have changed, before its next records; relays include those that they lack. Each batch waits only for the offsets that preceded it. An offset is announced only once its record is decoded: the first version announced it earlier, and stalled peers.

**Cost.** A new shuffle message, and one comparison for each batch. A worker that cannot read a changing table stops its stages, and the barriers behind their input, at once instead of after `source.max-table-lag`.

**Test.** `DataflowTableTest.stageSeesNoOlderRowThanItsSourceDid`.

**Rerun.** 0 of 30,000 events.
