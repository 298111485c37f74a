# Bug: A step of the wall clock stopped Kafka's clients

Found by an independent tester (a model). After a step back during a broker's restart, its partitions were not read and output stopped.

**Cause.** Kafka's clients measure their backoffs on the wall clock.

**Fix.** The reader gives its client a monotonic clock. Admin requests have a monotonic timeout, and the producer is replaced after a step back.

**Cost.** A step during a transaction delays output until that times out.

**Test.** `BrokerFaultTest.backoffsDoNotDependOnTheWallClock` for the reader, and `KafkaSinkPublisherTest` for the producer. With the producer's check of the clock disabled, the case of a step back by 5,001 ms fails and the other two pass.

**Rerun.** The case passes on real processes.
