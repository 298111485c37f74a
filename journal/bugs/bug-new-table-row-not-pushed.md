# Bug new: a changed table row is not pushed

- **Found by:** an independent tester (a model), by reading.
- **Symptom:** A subscriber to a view that looks up a table kept the old value until the next write of its key.
- **Cause:** Only changes of the key caused a read. The server and the Java client also dropped an answer with an unchanged version.
- **Fix:** A subscription whose last answer looked up a table is read once a second. Both sides compare a CRC-32C of the value as well. Polling also covers reloads, retention and deferred decoding, each of which would need its own notification.
- **Cost:** One read a second for each such subscription, which counts as a query, and a checksum for each push in the Java client.
- **Test:** `SubscriptionTest.pushesValueThatTableRowHasChanged` and `KeySubscriptionTest.deliversChangedValueOfSameVersionOnce`.
- **Rerun:** On real processes with Kafka, the new row was pushed about 1 s after it was produced. The server's test fails without the fix.
