# Bug 196: an export and an import changed nested nulls and merged sorted keys

Found by two independent testers (models). `Omittable.of(null)` in a list became `Omittable.absent()`, and of the sorted keys `1.5` and `1.50` only the last remained.

**Cause.** The export wrote null for the empty value of every optional level. The import compared map keys by their codec's bytes, and a sorted map stores another form.

**Fix.** An inner empty value is the string `$null:N`, and a string of that form is escaped at such a position. An object or an array as the marker would need a lookahead to be told from a map or a free-form value.
The import compares the stored form of sorted keys, and refuses the line. A job cannot store both keys, so no export has them.

**Cost.** A reader of an export sees the marker where it saw null. Exports of 0.3.0 have lost the difference.

**Test.** `ExportRoundTripTest.distinguishesANestedNullFromAnAbsentValue` and `refusesSortedKeysThatDifferOnlyInTheirScale`. On real processes: `export_import_changes_values.py`.
