# A run of wrong clocks in a backlog made most correct events late

It was a documented limit of 0.3.0. An independent tester (a model) showed it with `wrong_clock_trusted_in_backlog.py`: after 12,000 events of one device whose clock was a day ahead, windows counted 40,214 of 230,000 correct events.

To speed up backfills, 0.3.0 trusted a jump after 10,000 events of a backlog, and a first jump after 100 events and a second. One producer's batch reaches both numbers.
Both shortcuts are deleted, so every jump needs `source.time-jump-delay` of reading again. A higher count was no option: a wrong run and a real gap look the same until a record returns, so only reading further is evidence.

Without the shortcuts, a backfill could fill the state before its first watermark, and the pause would stop the reading time that the watermark needs. So a pause for memory that lasts for the delay applies the counts of 0.3.0:
it ends a first jump after 100 events, and other jumps after 10,000. A first version ended all jumps, and another tester (a model) showed with `pause_trusts_wrong_clock.py` that this trusts whatever precedes the pause.
The counts are not checkpointed, so a jump that is pending at a recovery or a handoff needs only such a pause.

The cost: a backfill's first windows close after 20 s instead of 1 s, its watermark trails each gap by 20 s, and it needs the state of that much input. Bounded input still ends at once.
Frames keep the byte that announced a backfill, with the value that makes a worker of 0.3.0 wait too.

`SplitWatermarkTest.followsNoLongRunOfWrongRecordsInABacklog` and `followsNoWrongRecordsThatPrecedeAPauseOfABackfill` show it, and the script passes.
