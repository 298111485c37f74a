# Bug 80: A deposed broker confirmed a lag of 0

Found by an independent tester (a model). `lag_ms` was 91 while answers were 9 s behind.

**Cause.** An empty fetch response confirmed the end of the partition.

**Fix.** `LeaderConfirmer` counts a high watermark that stands still only once another in-sync replica reports the same leader epoch. A table's end offsets are checked the same way.

**Cost.** Up to 5 metadata requests a second from each reader to each follower of an idle partition. While no follower replies, `lag_ms` grows and status says why. A leader without in-sync followers is still trusted, so an unclean election is found only by the periodic probe.

**Test.** `BrokerFaultTest`.

**Rerun.** Every answer was within its bound.
