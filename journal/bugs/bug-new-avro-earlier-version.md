# Bug: A job that bundles Avro 1.12.1 does not start

An independent tester (a model) found it: the worker exited with a `ClassNotFoundException`. No release had this regression.

**Cause.** The fix of bug 94 made `AvroFormats` depend on a class that Avro 1.12.2 added.

**Fix.** `GeneratedClasses` holds that dependency, and is skipped if Avro lacks the class. It costs nothing per record.

**Test.** `EarlierAvroVersionTest` hides the class. It fails without the fix. The tester's case passed in one run on real processes.
