# Bug: Another field's alias wins over an Avro field's own name

An independent tester (a model) suspected it from the code, and a unit test confirmed it: the component `parcelId` got the value of a field with the alias `parcel_id`, although the schema also had `parcelId`.

**Cause and fix.** The fix of bug 88 ranked an exact alias before a name that differs only in case and separators. The name now comes first. It costs nothing per record.

**Test.** `AvroFormatsTest.prefersASimilarNameToTheAliasOfAnotherField` fails without the fix. It was not run on real processes.
