# Bug 45: an upgrade that renamed and moved a field discarded its values

Found by an independent tester (a model). The upgrade was accepted, and 1200 became 0.

**Cause.** The check compared a removed field only with the field at the same index.

**Fix.** `RenamedFields` refuses any upgrade that both removes and adds a field, at any level of one value. A tester's script moved a field into the records of a list, which an earlier version did not inspect. The first version required a conversion, and a tester then emptied a renamed list whose element also had a renamed field. The second required similar types, and accepted `long totalCents` becoming `String amount`. No comparison of types can tell a rename from a replacement.

**Cost.** Removing one field and adding another takes two upgrades. A savepoint from before both needs the jar between them, and a held or rejected event needs the removed field again, unless the added ones are optional and of other types. A tester showed that without this exception, the two upgrades left such events unusable. `StateMigrationTest` did both at once, and now runs once for each.

**Test.** `FieldChangeTest.refusesARenameWhereverTheFieldMoves` and `RetypedFieldTest`.

**On real processes.** `renamed_field_loses_values.py` passed. `nested_rename_loses_values.py` passed.
