# Audit of the state store and the codecs

An independent review of the performance changes from dc08642 to 41dd1cc in `keyflow-state`, `-operators`, `-api`, `-routing` and `-examples`.

## Findings

Each is fixed, with a test that failed before the fix.

| Defect | Cause | Test |
|---|---|---|
| With `-XX:-CompactStrings`, a worker encoded ASCII strings differently, so it would not find stored map keys | `AsciiStrings` assumed one byte for each ASCII character | The `utf16-strings` execution of `WordOperationsTest` |
| An undeclared checked exception of a record's constructor escaped `readJson` instead of rejecting the input | The generated handler caught only `RuntimeException`, unlike that of wide records | `RecordCodecTest` |
| A function that caught an `Error` of a codec committed a corrupt list (also in dc08642) | `Elements` removed the partial element only after a `RuntimeException` | `FailingCodecTest` |

## Experiments that found nothing

- **Codecs against dc08642**, in separate class loaders: 1M random values of 21 types (empty, private, generic, nested and 150-field records, escaped
  names), each with a truncated encoding and five mutated documents. Bytes, JSON, values, key groups and error messages were equal; the reworded
  message for an invalid escape was not compared. Both versions accept constructors of at most 253 parameter slots.
- **An enlarged `StoreModelTest`**: 2,100 histories, in both modes of `Memory`, with up to 4,096 keys, values of 3 MB, throwing codecs and abandoned timer
  writes. They included 13,800 suspended snapshot steps, 295 MB of forced relocation and 9M racing reads. No state differed and no memory leaked.
- **Upgrade**: a cluster of dc08642 ran each of its four example jobs on 80,000 scans, with a checkpoint every second. Both versions exported the same
  keys and timers from its savepoint and its last checkpoint. The new version resumed the directory and restored the savepoint, with the old jar and
  with the new one, and returned the same value for every key and view.
- **The diff of the tests** of these modules weakens no assertion.

## Left as it is

- A `KeyReader` that overlaps a rollback can mix two states with the same version number. The first racing runs reported this as a failure, but the
  worker discards such a read, because its attempt has ended.
- `RecordWriter` and `ByteWriter` each spread a varint over a word in three lines. Sharing them would add a method to the public API.

Not checked: speed, ARM's memory ordering, key groups near 1 GiB, and checkpoints on S3.
