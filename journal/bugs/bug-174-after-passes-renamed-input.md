# `after` passed records of a renamed source or file, and lines of a rotated file

Found by independent testers, models (`renamed_source_passes_pending_calls.py`, `after_passes_rotated_file.py`).

## Held and pending events

**Cause.** A stored event has the names of its source and split. After a rename none matched, and the event was excluded from no split's offsets. After a rotation, the name even matched another file.

**Fix.** `StoredEventOffsets` excludes an event from every split that it can be from: the namesakes in other sources if its source is gone, all files of its source if it was stored before the epoch,
and all splits if an earlier stage has lost its origin. Storing the split's identity would be exact, but 0.3.0 could not read such events, and its own would lack it.

**What remains.** An event whose origin an earlier stage has lost, and whose offset is 0, looks like a timer's output, and is passed if it is held a second time.

## A new file under the old name

**Cause.** Until the job noticed a rotation, a read compared the new file's offset with the position in the old file.

**Fix.** No position can tell the two apart, so the source must look at the name after the read has begun. For a source with `canReuseSplitIds`, the offsets carry the cluster time of each split's latest check,
and a read waits for one that is later than its first execution. These entries have negative split numbers, which workers of 0.3.0 merge and relay unchanged.
Waiting for `lag_ms` instead would have taken 500 ms more, and would have waited for every held event.

**Cost.** A read with `after` on a file source waits for the next poll, about 0.1 s. Offsets of files take twice the bytes. A deleted file is checked every 400 ms instead of every second.

**Tests.** `StoredEventOffsetsTest`, and `ConditionalReadScenarioTest.answersOnlyOnceTheSourceHasCheckedAReusableSplitIdAfterTheReadBegan`.
