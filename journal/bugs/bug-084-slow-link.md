# Bug 84: The source read nothing over a slow link

Found by an independent tester (a model). At 600 kB/s, no record of a backlog arrived.

**Cause.** The request timeout discarded a response in transit.

**Fix.** It counts from the latest byte of the response, and status says that the response is slow.

**Cost.** None known.

**Test.** `BrokerFaultTest.receivesAResponseThatTakesLongerThanTheRequestTimeout`.

**Rerun.** 12,000 of 12,000 records.
