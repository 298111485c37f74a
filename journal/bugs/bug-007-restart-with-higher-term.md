# Bug 7: A coordinator with a higher term than its peers refuses the leader

A review by a model suspected it, and an independent tester (a model) showed it by killing the isolated successor of a leadership transfer. It stayed unready.

**Cause.** The start-up gate refused appends below the member's own term with an exception, so the leader never learnt that term.

**Fix.** The gate compares appends with the peers' terms only, and Ratis replies with its own. Votes keep the higher bound. The cost is one election.

**Test.** `RaftProgressTest.rejoinsWithAHigherTermThanItsPeers` fails on 0.2.0. The tester's case passes.
