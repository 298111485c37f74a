# Bug: Avro output turns an absent `Omittable` into null (open: `avro-absent-becomes-null`)

**Found by** a developer (a model), from a tester's lead. Reproduced in a unit test, not on real processes.

**Symptom.** An absent component is written as the null of a nullable field, and read back as a present null.

**Cause.** An Avro record always has every field, so a union with null has one form for both.

**No fix keeps both the values and released jobs.** The union has one value without content, and `Omittable` has two. So one of the two must be changed or refused:

- Reading null as absent changes `Omittable.of(null)` instead.
- Failing the event holds keys in jobs of 0.2.0, whose manual maps any optional type to such a union.
- A padded encoding of the branch index is the same null to every other reader, and changes the bytes and the partition of a key.
- A schema without the field is not the one that the job chose, and needs a registry.

This is an argument. None of these was implemented.

**Workaround.** Add a boolean component that says whether the value is present.

**Test.** `AvroFormatsTest.keepsOrRefusesAnAbsentComponent` is an expected failure.

**Since 0.3.0,** [indistinguishable-values](../indistinguishable-values.md) replaces what is open above.
