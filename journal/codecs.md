# Record codecs

The sections up to "Binary form" describe the first design. [Generated codecs](#generated-codecs) replaced parts of it.

## Problem

Each scan is decoded from JSON, encoded for the shuffle, decoded, and encoded for state. The budget was 300 ns for the JSON step.
Every field must come back exactly as it arrived, bad input needs a precise cause, and job authors should write only a record.

All timings are per scan, on one thread of a shared 32-vCPU AMD EPYC VM with Temurin 25. Identical runs differed by up to 1.6x, so
the comparisons below ran interleaved in one JVM (median of 30 rounds; ranges are over JVM runs), with dsl-json as a fixed reference.
`CodecBenchmark` has the same inputs.

## JSON decoding

| Option | Result |
|---|---|
| Jackson streaming | 720 ns in an earlier prototype: it creates a parser per record. |
| dsl-json 2.0.2 with its annotation processor | 278-438 ns, but it gives wrong values without an error. `scan_id` 18446744073709551617 became 1, the invalid UTF-8 bytes `C3 28` became `è`, and `1.2.3` was accepted in an unknown field. |
| **Chosen:** `JsonReader` reads plain tokens in place; Jackson handles escapes and unknown containers, and the JDK validates UTF-8 | 237-369 ns, 0.76-0.85 of dsl-json in the same JVM. |

The cost is on other inputs. With a different random field order in every record it takes 700-791 ns (dsl-json 535-569), and with
escapes in every record 940-1,002 ns (542-614). `JsonReaderFuzzTest` compares acceptance and values with Jackson.

## Exact values

- `double` turns `51.10` into `51.1` and rounds long fractions; `BigDecimal` loses `-0.0` and the spelling of exponents. `JsonNumber`
  keeps the text. A four-decimal coordinate takes 4 bytes instead of 8, and no floating-point conversion.
- `Omittable` distinguishes an absent `note` from `null`.
- `"\ud83d"` is valid JSON but has no UTF-8 form, and `String.getBytes` would store `?`. Such strings are stored as UTF-16.
- The parcel job stores scans without the parcel ID, which would otherwise be repeated 33 times per key.

## Binary form

Method handles composed per record encode a scan in 80-116 ns, and code written by hand for `Scan` in 78-114 ns in the same runs.
Generating classes could therefore gain nothing. The three strings take about 70% of that time.

| Change, each measured by itself | Result | Kept |
|---|---|---|
| A header bit for short ASCII strings, decoded without a charset | Decode 140-149 to 102-115 ns | Yes |
| Branch-free varints through one 8-byte word | Encode from 0.28 to 0.34 of the reference; decode unchanged. A field's length is predictable, so the loop's branches were already cheap | No |
| Parsing 8 digits at a time | 0.87-0.93 to 0.81-0.88 of the reference; the version before all changes had 0.76-0.84 | No |
| Matching out-of-order names in place instead of by `HashMap` | 678-701 to 605-630 ns on shuffled input, but quadratic in the field count | No |
| Writing strings with `getBytes` and `arraycopy` | Encode 125-131 ns against 80-116 | No |
| Writing strings four characters at a time | Encode 140-159 ns | No |

The target of tens of nanoseconds for a binary operation was missed. What remains is mostly creating and copying `String` objects;
removing that needs a byte-backed string type in users' records.

## Generated codecs

In a `dense` drain of dc08642, JSON decoding took 370 ns per scan, the key and event encoding 210, and event decoding with the job's function 350
([throughput](throughput.md)). The aim was to halve each, and the rendering of views. **That was narrowly missed for the first three, which take 0.49-0.60 of their time, and clearly for views.**

Profiles and `-XX:+PrintInlining` showed per-byte loops, two scratch arrays per JSON record, and a call of `StringUTF16.charAt` left inside
the string loops once 1% of the strings were not Latin-1.

### Method

Identical runs differed by up to 2x. So a throwaway harness loaded each version in its own class loader of one JVM, and alternated them every 16,384 records.
A figure is the median ratio of thread CPU times; two copies of one version mostly agreed within 3%, once only within 12%. It used the worker's collector, 65,536 of the
benchmark's scans for 1,024 parcels, and the state code of dc08642. `CodecBenchmark` and `KeyedOperatorBenchmark` have similar inputs, but did not produce these figures.

### Results

Three JVM runs each. The parentheses hold three more, in which all the inputs of the next table had shaped the compiled code.

| Operation | dc08642, ns | Now, ns | Ratio | Allocated bytes |
|---|---|---|---|---|
| JSON decoding | 213-250 | 123-141 | 0.56-0.58 (0.60-0.64) | 416 to 278 |
| The same with key, key group and event encoding ("source") | 329-380 | 184-219 | 0.55-0.56 (0.60) | 466 to 280 |
| Decoding an event, and decoding and encoding the totals ("keyed codecs") | 129-140 | 40-43, without the two fields that the job decodes | 0.31-0.32 (0.31-0.34) | 258 to 80 |
| The whole keyed operator, state included ("keyed") | 533-613 | 423-482 | 0.72-0.76 (0.75-0.79) | 306-338 to 80-192, depending on escape analysis |
| `location`, lookup included | 671-819 | 458-564 | 0.65-0.70 (0.70-0.74) | About 490, unchanged |
| `history` | 10,200-11,500 | 6,100-7,300 | 0.59-0.62 (0.60-0.65) | 9,570 to 9,430 |

| Other input | Ratio |
|---|---|
| Fields in random order; in alphabetical order | 0.65-0.67; 0.55-0.58 |
| Spaces; two unknown fields; escapes in every record | 0.64-0.66; 0.61-0.67; 0.55-0.59 |
| Round trip (parse, encode, decode, render): two small fields; two doubles | 0.65-0.71; 0.69-0.75 |
| Round trip: unique IDs, URLs, an enum, a nested record and a list | 0.57-0.61 |
| Round trip with an `Instant` | 0.21-0.26 |

On a cluster, dc08642 and dc08642 with only these changes ran alternately under async-profiler: `keyflow bench --profile dense --drain --parcels 500000 --backlog 45000000`.
All six runs matched the oracle. A part's time is its share of the profile times the CPU time per scan.

| | dc08642 | With these changes |
|---|---|---|
| JSON decoding, ns | 365, 385, 325 | 201, 195, 182 |
| Key, key group and event encoding, ns | 216, 223, 190 | 129, 109, 102 |
| Event decoding and the job's function, ns | 360, 375, 300 | 213, 184, 163 |
| View functions and rendering, ns per scan | 52, 51, 40 | 39, 32, 33 |
| Scans per CPU-second | 281,000, 278,000, 311,000 | 348,000, 394,000, 399,000 |

These parts explain 380-510 of the 690-1,060 ns gained; the rest was not isolated. The query rate is fixed, so the views' row fell mostly with the higher scan rate:
**per query, they took 0.89-1.06 of their time there**, perhaps because their code and data are not in the caches.

### Changes that were kept

Each row compares a version with the one before it, in two or three JVM runs.

| Change | Time |
|---|---|
| A hidden class per record type: values in local variables, names matched as words, a hash table of names as bytes | JSON -32%, source -16%. Binary operations and rendering are unchanged, as the first design predicted |
| Signed varints as one word | Keyed codecs -35%; source unchanged. Two earlier attempts had found no gain, by noisier methods |
| Digits parsed and formatted eight at a time | 0 to -4% by itself |
| Strings copied as words from `String.value`, with `--add-opens java.base/java.lang` | Source -18%, `history` -24% |
| The document is copied before 16 zeros, so that scans need no limit; a comma belongs to its name; a decimal is one word without its point; one capacity check per value; escapes without Jackson | JSON -23%, source -21%, `history` -13%. Not measured separately |
| CRC16 of whole words, by padding the key with leading zeros | Source -2 to -9% |
| A table of four digits instead of multiplications | `history` -8% and +3%: not established, but the code is shorter |
| Varint groups joined by additions | Unchanged; kept as the simpler code |
| `withoutDecoding()` and `EncodedEvent` | Keyed -13 to -16% |
| Jackson's double formatter; long ASCII strings without a copy | Round trips -18% and -10%. It agreed with `Double.toString` on 60M values, but not on subnormal ones, which still use the JDK |
| `Instant` without `DateTimeFormatter` | Round trip -77% |

Without the `--add-opens` option, strings are read from a copy: source 0.73 and `history` 0.78 of dc08642 (one run).

The old and the new codec were compared on 2M random and mutated scans. Bytes, JSON, key groups and error messages were equal, except for the reworded message of an invalid escape.

### What did not help

| Experiment | Result |
|---|---|
| A cache of short strings per field, turned off after 1,500 distinct values | 110 bytes less per scan, and 3,500 per `history`, but source +5 to +8% and keyed codecs +9%. A lookup costs more than an allocation |
| A text type of two words instead of `String` | Source -7%, keyed codecs -9%, `history` -8%, 44 bytes less. Too little for a second string type in users' records |
| `EncodedEvent` with its own copy of the bytes | Keyed -11% instead of -16%, and about 100 bytes more. It refers to the batch instead, and is invalidated after the call |
| `Long.compress` and `Long.expand` for varints | Keyed codecs -15%, 12-19 ns. Rejected because they are fast only with BMI2 in hardware, which most ARM processors and AMD before Zen 3 lack. Not measured there |
| Strings through `getBytes(ISO_8859_1)`; through `getBytes(int, int, byte[], int)` | Source -10% and +2%; -4%. Both would also need a check for other characters |
| Creating strings with their private constructor, from words | JSON +13%: the array is zeroed first |
| Parsing without the copy of the document, and without any limit check, as a bound | Source -1 to -8% |
| Scanning strings two words at a time; a fast path in `readString`; an unrolled `StateSlots.getSlot` | Unchanged |
| Forced inlining from the state handles to the codecs, for escape analysis | The totals were still allocated |
| No inlining of the methods for one value, because `writeJson` reaches C2's node limit | Rendering unchanged, source +5 to +9% |

A `JsonNumber` was already one `long` in an object of 24 bytes, so there was nothing to pack.

### Wide records

The first version generated `readJson` for every record. With 40 fields C1 ran out of virtual registers. With 100, C2 also refused the constructor call, so the method stayed interpreted, and
a round trip took 17.5 µs against the old 11.2. Records of over 16 fields now collect their values in an array; for a scan that would take 1.57 times as long. One run each:

| Fields | Round trip, µs, old and new | Compilation, s |
|---|---|---|
| 40 | 3.1, 2.6 | 2.8, 1.5 |
| 100 | 9.8, 6.7 | 8.1, 1.3 |
| 190 | 21.8, 13.0 | 11.5, 2.5 |

The first round trip of an 8-field record in a JVM takes 5-10 ms longer, to link the generated code. Creating the codec is 10-25 ms faster.

### What remains

The profile is flat, and strings are its largest part: a third of JSON decoding. The source and the views allocate little except the job's own records, strings and numbers. Less would need selectors and views
that are declared by field instead of written as lambdas, so that bytes could be transcoded without objects.
