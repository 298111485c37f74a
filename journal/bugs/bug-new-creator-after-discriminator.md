# Bug: the Java client applied a creator to a subtype without properties

**Found by** a developer, by reading. It was shown in a unit test, and not run on real processes.

**Symptom.** If all components of a sealed interface's record were empty, its `@JsonCreator` ran and could change them.

**Cause.** After the discriminator, the parser is at the end of the object. `HiddenComponentDeserializer` passed that token to Jackson's deserializer.

**Fix.** It reads that token as an empty object.

**Test.** `AnnotatedRecordTest.ignoresTheCreatorIfTheObjectHasOnlyADiscriminator` fails without the fix.
