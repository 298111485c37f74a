# Bug 127: The Java client cannot read an Omittable of a sealed interface

An independent tester (a model) found it: the job's own record failed with "Cannot construct instance".

**Cause.** `OmittableDeserializer` ignored the discriminator, as did the reader of a `@ConvertWith` component whose wire type is sealed.

**Fix.** Both apply Jackson's type deserializer. There is no cost.

**Test.** Two new records in `CodecRulesTest.readsTheRecordOfAJobAsAnEqualRecord` fail without the fix. The tester's case passes.
