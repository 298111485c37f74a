# Bug: Avro output turns an absent `Omittable` into null (open: `avro-absent-becomes-null`)

**Found by** a developer (a model), from a tester's lead. Reproduced in a unit test, not on real processes.

**Symptom.** An absent component is written as the null of a nullable field, and read back as a present null.

**Cause.** An Avro record always has every field, so a union with null has one form for both.

**Not fixed.** No encoding in that schema keeps them apart. The only other result is to fail the event, which would hold keys in released jobs that write such records and accept the null. That was not tried.

**Workaround.** Add a boolean component that says whether the value is present.

**Test.** `AvroFormatsTest.keepsOrRefusesAnAbsentComponent` is an expected failure.
