# Bug 94: Avro's generated classes could not be read

Found by an independent tester (a model).

**Symptom.** The documented `SpecificDatumReader` failed with "SecurityException: Forbidden".

**Cause.** Avro 1.12.2 instantiates only trusted classes, and the tests used only generic records.

**Fix.** `AvroFormats` adds generated records, enums and fixed types to Avro's `ClassSecurityValidator`. Other classes stay untrusted.

**Cost.** The setting is global to the job's copy of Avro. `new SpecificDatumWriter<>(schema)` looks up the class at once, possibly before `AvroFormats` is initialized, so the manual shows the constructor that takes the class.

**Test.** `AvroFormatsTest.readsAndWritesGeneratedClasses` failed without the fix. On real processes, `formats/avro_generated_class.py` passed in one run.
