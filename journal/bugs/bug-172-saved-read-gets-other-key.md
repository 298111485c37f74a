# A pipelined saved read got another key's value

Found by an independent tester, a model (`pipelined_saved_read_gets_other_key.py`): in 2 of 63 drains, each `isolation=saved` read of a pipeline got the value of the next read's key.

**Cause.** `StartedReads` kept the answers that reads take ahead of their turn in a queue, and gave the first one to whichever query ran next.
A query that met the start of a handoff during its read was suspended and executed again, and so took two. A started `KF.GET` that was then refused for its cluster ID took none, which shifted the answers the other way.

**Fix.** A started read records its view, key and options, and its wait goes only to an equal query. Otherwise all started reads are discarded and run again, with their deadlines.
They are also discarded when a query is suspended after its read, because their answers would be older than its next one (P5).

**Cost.** One comparison of the key for each read that ran ahead. After such a suspension, the pipeline waits for one more saved checkpoint.

**Test.** `StartedReadTest`, for both directions.
