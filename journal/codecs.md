# Record codecs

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
