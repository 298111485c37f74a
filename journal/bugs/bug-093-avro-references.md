# Bug 93: Avro references blocked a partition

Found by an independent tester (a model).

**Symptom.** A schema that reached two versions of a type failed with "Can't redefine", and a soft-deleted subject with a 404.

**Cause.** References were deduplicated by subject and version, and requested without `deleted=true`.

**Fix.** As in Confluent's `AbstractSchemaProvider`, the first reference of each name in depth-first order is used, and deleted versions are requested.

**Cost.** `RegisteredSchema.Reference` has a third component, `name`. Its old constructor remains, but a record pattern needs the new component.

**Test.** `AvroFormatsTest.usesTheFirstReferenceOfEachNameEvenIfItIsDeleted` failed without the fix. On real processes, `connectors/avro_references.py` passed in one run.
