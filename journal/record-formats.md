# Record formats and field types

## The problem

A logistics job written from the manual could read only the value of a record, only as JSON of a few types. Carriers' events failed on `+0800`, new enum codes,
quoted 64-bit integers, free-form extensions, a registry's five-byte prefix and tombstones.

## Decisions

**Whole records are a format, not a second kind of stream.** A decoder that implements `WholeRecordDecoder` receives the attributes, which the Kafka reader already
parsed lazily for rejected records. A source of values pays one null check. The source used to replace a future timestamp by the wall clock before anything saw it;
that now happens only for event time, so that a mirror job keeps timestamps.

**Output headers** are an optional prefix of a stored record, so records without them are as large as before. An empty Protocol Buffers message has no bytes, and
would have become a tombstone under the rule "nothing written means null". The format of whole records marks the output as written.

**A refused timestamp** first stopped the sink without naming a record. The guess was that the producer fails only that record, but it gives the error to its whole batch.
The publisher now probes the earliest and the latest timestamp.

**New types are compositions of existing codecs.** Times are `java.time` parsers behind one regular expression that normalizes offsets. The JSON reader gained two
methods, for a quoted number and for finding a discriminator; Jackson still skips containers. Jackson's databind in the codec was not built: jobs now load their own Jackson,
so none of its types can appear in the API, and state needs a binary form and a schema for each type anyway. The client stays on databind and translates the annotations.

**Quoted numbers are opt-in.** Accepting them everywhere would change which records existing jobs reject.

**Avro goes through JSON.** The options:

| Option | Result |
|---|---|
| Generic or generated records, mapped by hand | 289 ns for a scan before the mapping. Kept, as `createDatumFormat` |
| Avro's `BinaryDecoder` writes JSON, and the job's codec reads it | 726 ns. Chosen as the default: fallbacks, converters, constructors and error messages exist once |
| A second binder for each type | Not built. It could save at most 0.4 µs, which is 0.17 cores at 400,000 scans/s |

The guess before measuring was about 300 ns for the second option. The two doubles of a scan are formatted and parsed again, and each string is copied three times;
that was not profiled. Writing takes 1.7 µs, because it builds a tree first. The way through JSON also rejects NaN.

An array of nulls takes no bytes, so five bytes can stand for a billion elements. The JSON buffer has a limit, and skipped fields count towards it.

**The registry client is our own**, on the JDK's HTTP client, because Confluent's is not on Maven Central. A call waits 1 s and then fails with a connection error while the
request continues, so a registry that needs longer than `worker.function-timeout` still works. An unknown ID does not reject the record: a wrong URL would
otherwise reject the whole topic. Apicurio Registry 2.3.1 serves as the real registry in tests. It refused a JSON schema without `$schema`, which the local imitation had accepted.

**The job's class loader is the context loader of every thread of a node**, because job code and Kafka clients run on task, query and I/O threads alike. The AWS SDK finds its STS
and SSO classes through the context loader, and a job with Amazon MSK's login bundles another SDK, so the S3 store switches back while it builds its client and resolves credentials.

**S3 checksums** are headers, not trailers, which many other servers reject. MD5 is the default with `s3.endpoint`, since it is the oldest form.

## Runs

JMH, one fork for each figure, three warm-up and three timed iterations of 1 s, in nanoseconds. The machine had 32 AMD EPYC cores and ran nothing but these benchmarks,
up to eight at once on two cores each. Commit c92d8e4 and this version took turns.

| Format | Read 1 scan | Read 10 | Write 1 scan | Write 10 |
|---|---|---|---|---|
| JSON | 153, 163, 165, 200, 183 | 1504, 1746, 1374, 1402, 1558 | 172, 166, 151, 206, 150 | 3234, 3176, 3057, 3024, 3136 |
| Avro, the job's records | 674, 726, 735, 711, 786 | 5459, 6027, 5739, 5171, 6630 | 1594, 1690, 1724, 1671, 1978 | 11879, 15041, 12434, 13159, 14325 |
| Avro, generic records | 272, 288, 318, 314, 259 | 1386, 1635, 1422, 1576, 1631 | 265, 272, 301, 329, 385 | 1873, 2154, 1936, 1951, 2362 |
| Protocol Buffers | 319, 310, 328, 326, 372 | 2188, 2102, 1984, 2106, 2012 | 130, 129, 130, 131, 141 | 952, 1013, 944, 963, 986 |

Writing ten scans as JSON costs 19 times as much as writing one. The cause is unknown; the ten-scan values occupy ten times the cache.

The parcel job's codec (`CodecBenchmark`, ordered fields) is unchanged within the noise:

| Version | Read JSON | Write binary |
|---|---|---|
| c92d8e4 | 155, 150, 159, 143, 148 | 46, 49, 45, 46, 46 |
| 0.2.0 | 154, 151, 149, 146, 170 | 50, 47, 46, 44, 47 |

Its keyed stage (`KeyedOperatorBenchmark.applyEvent`), in two series of five:

| Job | 15,000 parcels | 150,000 parcels |
|---|---|---|
| `ParcelTrackingJob`, c92d8e4 | 302, 302, 320, 302, 284, 298, 314, 295, 297, 295 | 290, 279, 304, 287, 296, 286, 282, 274, 275, 295 |
| Without `withoutDecoding()`, c92d8e4 | 350, 388, 376, 349, 364 | 374, 352, 350, 384, 381 |
| `ParcelTrackingJob` | 298, 283, 291, 294, 293, 344, 272, 292, 280, 276 | 351, 288, 303, 310, 321, 307, 293, 298, 294, 282 |
| The same without `withoutDecoding()` | 393, 374, 354, 355, 349 | 447, 372, 405, 369, 352 |
| `SimpleParcelTrackingJob` | 572, 598, 603, 581, 558 | 556, 522, 524, 562, 575 |

The medians moved by -3% and +5%, with overlapping ranges; this work does not change that path. Removing `withoutDecoding()` costs about 65 ns, and the shortest form of the job,
which stores the key with each scan and decodes the latest scan for each event, about 270 ns. Those are 3% and 11% of a whole scan on `dense`, by calculation. So the default job stays tuned, and
`SimpleParcelTrackingJob` is the one to read first.
