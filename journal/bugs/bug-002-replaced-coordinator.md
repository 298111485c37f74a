# Bug 2: A coordinator that is replaced at a new address gives two leaders

An independent tester (a model) found it: a paused coordinator was replaced, and returned while only one peer had the new list. Both sides answered every key with the same attempt number.

**Cause.** A member was only its index, so two processes counted as the same one, each in another majority.

**Fix.** A member exchanges Raft requests with one process per peer, and never returns to an earlier one. Requests name the sender's and the addressee's process. Each poll reports the processes that a member knows, and the start-up gate stays closed until both peers name this process and agree on every admitted one.
A process that learns of its replacement exits. Comparing the lists of addresses would have missed a reused DNS name.

A replaced process that reaches no peer with the new address still grants leases to workers with the old one, so docs/guarantees.md keeps the assumption for P4.

**Cost.** A start waits for the peers' next poll, which runs every 200 ms. Two fields are added to Raft's messages. Release 0.2.0 ignores them, and they are not required from it. In one run, three coordinators of 0.2.0 were upgraded one at a time without a new attempt.

**Tests.** `MemberReplacementTest`, which fails on 0.2.0, and `RequestFilterTest`. The tester's case passes: the replacement does not become ready.

A cluster that grows from one coordinator to three has no such path: a log with another member count is refused at the start (`RatisLogTest.rejectsAChangedMemberCount`).
