# Bug 45: an upgrade that renamed and moved a field discarded its values

Found by an independent tester (a model). The upgrade was accepted, and 1200 became 0.

**Cause.** The check compared a removed field only with the field at the same index.

**Fix.** `RenamedFields` compares every removed field with every added one, through nested and optional records, and refuses if the types are of one kind or either converts to the other. The first version required a conversion, and a tester then emptied a renamed list whose element also had a renamed field. A rename together with a change to an unrelated type still counts as a removal and an addition.

**Cost.** Removing one field and adding another of a similar type takes two upgrades. `StateMigrationTest` did both at once, and now adds a field of another type.

**Test.** `FieldChangeTest.refusesARenameWhereverTheFieldMoves`.

**On real processes.** `renamed_field_loses_values.py` passed. `nested_rename_loses_values.py` passed.
