# Bug 117: Requests within the limits exhaust a node's heap

An independent tester (a model) found it: pipelines beside requests with keys of 32,000 bytes ended a coordinator with `OutOfMemoryError` after 3 minutes.

**Cause.** `QueryBatch` never shrank, and each entry kept the largest key array that it had held. No budget counts that.

**Fix.** A batch keeps at most 256 removed queries, with at most 1 KiB of key each. Keys in use are copies of input that the budget counts, and last for one group of turns.

**Cost.** Two comparisons per query, and an allocation for a key of over 512 bytes. Not measured.

**Test.** `QueryBatchTest` fails on 0.2.0. The tester's case ended after 358 rounds with 24 MB of live heap.
