# Bug 252: a table within its size limit exhausted every worker's heap

Found by an independent tester (a model), with `table_within_limit_exhausts_heap.py`. 32,000 Avro rows of 500 small records each counted 219 MiB. The worker exited with a full heap of 2 GiB, again after each restart, and status never named the table.

**Cause.** A row counted twice its encoded bytes, but these objects take about 20 times as many.

**Fix.** `RowSizes` estimates the decoded records, strings, arrays and collections, and a row counts that if it is more. Such a table now exceeds `source.max-table-size`, so the input waits and status names it.
Counting a decoder's allocations was rejected: they include garbage and depend on the compiler, so workers would disagree.

The script also expects an answer from the table's last row. That table cannot fit its heap, so the script still reports a failure, but no worker exits.

- **Cost.** A traversal of each decoded row. A table that was near its limit can exceed it after the upgrade.
- **Limit.** The references of other classes, such as generated Avro or Protocol Buffers messages, are not followed, because they lead to shared schemas. Their rows count as before.
- **Test.** `TableRowsTest.countsTheObjectsOfARowThatAreLargerThanItsEncoding`.
