# Bug new: A corrupt Avro record allocated gigabytes

Found by a developer (a model). With `createDatumFormat` and `array<null>`, a record of 7 bytes allocated 3.5 GB before its rejection.

**Cause.** Avro's limit for elements without bytes follows the heap's size.

**Fix.** `BoundedDecoder` refuses a record whose arrays and maps declare over 1,048,576 more elements than it has bytes, before any is read.

**Cost.** One object for each record, and one delegated call for each value. Not measured.

**Test.** `DatumAllocationTest`, which failed without the fix.
