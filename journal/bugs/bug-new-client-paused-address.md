# Bug: The Java client stays with a name's paused first address

An independent tester (a model) found it: a seed had the addresses of three coordinators, the first was paused, and every read timed out.

**Cause.** The kernel accepts connections for a paused process, and each new connection started with the first address.

**Fix.** A connection without a first reply in 3 s is closed if the name has a further address that has not timed out. Later connections try unresponsive addresses last.

**Cost.** Each paused address delays a new client by 3 s. A handshake that takes longer is repeated at the next address.

**Test.** `AddressChangeTest.reconnectsToTheSecondAddressOfAHostIfTheFirstDoesNotReply`. It fails without the fix. The tester's case passed in one run on real processes.
