# Bug 118: The Java client silently changes values

An independent tester (a model) found it: epoch milliseconds became the year 58989, and `"01234"` became 1234.

**Cause.** Only seven types were checked, and Jackson's lenient deserializers read the rest.

**Fix.** Every number, boolean and time type that has a codec is read by it, also as an element of a primitive array, in `OptionalInt` and its like, and, except for booleans, as a map's key. `char` refuses a number, and `Date` a fraction of a millisecond. A pattern or shape in `@JsonFormat` still allows Jackson's conversion.

**Cost.** A client that relied on a conversion, such as `"12"` as a `long`, gets a `KeyflowException`. It must use the value's type or `@JsonFormat`.

**Test.** 27 new cases of `CodecRulesTest` fail on 0.2.0. In the tester's case, all 9 types are refused.
