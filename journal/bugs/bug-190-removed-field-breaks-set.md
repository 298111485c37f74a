# Bug 190: removing a field of a set's elements made keys unreadable

Found by an independent tester (a model). Two elements that differed only in the removed field became equal, and the key failed with both jars.

**Cause.** A set has the schema of a list, so it had no check like that of a map's keys.

**Fix.** The declared schema says whether a list is a set, and a conversion that removes a field anywhere inside a set is refused. The flag is not stored, so no format changes.
Merging the equal elements was rejected: the stored conversions cannot tell a set from a list, and a set's codec would also merge the elements of a former list silently.

**Cost.** Such a field stays, or the set becomes a list. That includes the return to a jar from before the field was added, which `--check` does not announce. `Schema` has a further component.

**Still open.** Removing any other field needs no confirmation (`schema-change-loses-values`). The deployment and `--check` list it as dropped.
A confirmation would refuse each documented rollback of an added field, and a restart with another jar has no way to give one. It needs a setting or an annotation, which is a feature.

**Test.** `LossyFieldChangeTest.refusesToRemoveAFieldOfTheElementsOfASet`, and the expected failure `removingAFieldNeedsAConfirmation`. On real processes: `removed_field_breaks_set.py`.
