# Bug 92: subtype names and inherited naming annotations were ignored

Found by an independent tester (a model).

**Symptom.** A job with `@JsonTypeName`, or with `@JsonProperty` on an interface, started and dropped the named data.

**Cause.** The check knew no subtype annotations, and looked only at the record itself.

**Fix.** It covers the accessors, naming strategies and `@JsonValue` of all interfaces, and `@JsonTypeName`, `@JsonSubTypes`, `@JsonTypeInfo` and `@JsonbTypeInfo` (the last is untested).

**Cost.** A job with such a contradiction no longer starts.

**Test.** `JsonNamesTest.refusesANamingAnnotationThatItWouldIgnore` and `acceptsOnlyADiscriminatorThatAgrees` failed without the fix. On real processes, `timers/ignored_naming_annotations.py` passed in one run.
