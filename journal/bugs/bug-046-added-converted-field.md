# Bug 46: an added `@ConvertWith` field made stored values unreadable

Found by an independent tester (a model). After an accepted upgrade, all 100 keys answered with a `DecodeException`.

**Cause.** A converted field has the schema of its wire type, so it got that type's zero value, which the converter refused.

**Fix.** A schema knows whether a converter interprets it, and such a field must be optional when it is added. The converter does not count for equality, so stored schemas need no conversion. State that is already damaged is repaired by an upgrade that removes the field.

**Cost.** The upgrade is also refused for a converter that accepts the zero value.

**Test.** `FieldChangeTest.refusesAnAddedConvertedFieldUnlessItIsOptional`.

**On real processes.** `added_converted_field.py` passed.
