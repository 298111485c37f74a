# Bug 251: one undecodable table row stalled a Java client's reads of a worker

Found by an independent tester (a model), with `undecoded_row_blocks_java_client.py`. While 200 reads a second needed such a row, 218 of 300 reads of another view took over 1 s.

**Cause.** The worker refused such a read as if it were recovering, and replied with its status. The client then suspended all its reads of that worker, and sent the refused ones first.

**Fix.** A view that awaits a table or a row is refused alone, like an unfilled index, and with that cause. Clients, also those of 0.3.0, retry such a read by itself.

- **Cost.** A read that awaits a table's rows after a move is repeated after 100 ms. It counts as `pending` instead of `recovering` in `queries_total`.
- **Tests.** `QueryFencingTest.refusesOnlyTheReadThatAwaitsATable`, and the views of `DataflowTableTest`.
