# Bug: The Java client never leaves an address that another cluster's node has taken

An independent tester (a model) found it: with TLS, every read failed with "certificate is not trusted", while a new client succeeded.

**Cause.** Only a retryable failure made the client look for a newer location table.

**Fix.** Every failure of a read does. The reads before the new table arrives still fail.

**Cost.** A client whose reads are refused, as for an unknown view, watches one node's status meanwhile.

**Test.** `QueryRouterTest.leavesAnAddressThatANodeOfAnotherAuthorityHasTaken` fails without the fix. The tester's case passes.
