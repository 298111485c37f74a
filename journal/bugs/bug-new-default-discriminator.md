# Bug new: Jackson's default discriminator and wrapper forms were ignored

**Found by** an independent tester (a model), in the code.

**Symptom.** A sealed interface with `@JsonTypeInfo(use = NAME)` was accepted, but read and written with `type` instead of `@type`. So was one with `include = WRAPPER_OBJECT`.

**Cause.** `ForeignAnnotations.checkVariant` compared only an explicit `property`.

**Fix.** It also compares the default property of `use`, and refuses a discriminator outside of the record's fields.

**Cost.** Such a job does not start until it has `@JsonDiscriminator`, or a `property` that agrees.

**Test.** `JsonNamesTest.checksTheDefaultDiscriminatorAndItsInclusion`. It was not run on real processes.
