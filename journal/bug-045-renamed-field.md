# Bug 45: an upgrade that renamed and moved a field discarded its values

Found by an independent tester (a model). The upgrade was accepted, and 1200 became 0.

**Cause.** The check compared a removed field only with the field at the same index.

**Fix.** `RenamedFields` refuses any upgrade that both removes and adds a field, through nested and optional records. The first version required a conversion, and a tester then emptied a renamed list whose element also had a renamed field. The second required similar types, and accepted `long totalCents` becoming `String amount`. No comparison of types can tell a rename from a replacement.

**Cost.** Removing one field and adding another takes two upgrades. A savepoint, a held event or a rejected event from before both needs the jar between them. `StateMigrationTest` did both at once, and now runs once for each.

**Test.** `FieldChangeTest.refusesARenameWhereverTheFieldMoves` and `RetypedFieldTest`.

**On real processes.** `renamed_field_loses_values.py` passed. `nested_rename_loses_values.py` passed.
