# A drained worker answered from an index that was not filled

Found by an independent tester, a model (`drained_worker_answers_unfilled_index.py`): for 130 ms, a leaving worker returned 207 of 250 keys.

**Cause.** One flag for each task said whether the index is filled. After a handoff's barrier, the old owner still answers for the key groups that it has retired, which get no more entries.
A leaving worker then runs alone, so no input reports an unfilled index, and the flag was set. A worker that stays had the same fault if the fill ended between the barrier and the switch.

**Fix.** A key group that is retired while the index is unfilled stays unreadable on that task, until an epoch gives it back. That covers both workers, which a guard for the leaving one would not.

**Cost.** One more volatile read for each query.

**Test.** `IndexReadTest.keyGroupThatLeavesDuringTheFillStaysUnreadable`.
