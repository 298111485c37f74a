# Bug 189: `@RenamedFrom` was ignored

Found by two independent testers (models). A rename onto a field that the same deployment removed kept that field's values. A second rename gave its values to an added field with the first name.

**Cause.** `RenamedFields.applyRenames` skips a rename whose new name is stored, and lets a stored annotation, which serves rollbacks, take precedence over the new job's.

**Fix.** A conversion is refused unless each annotation of the new job gets the stored field that it names. The message gives the two deployments that achieve the change.
Correcting the mapping was rejected: every node derives it again from the stored conversions, so existing state would change, and nodes of 0.3.0 would read other values than this build.

**Cost.** Both changes take two deployments. An event that is held across such a change stays held.

**Test.** `LossyFieldChangeTest`. On real processes: `rename_onto_removed_field_is_ignored.py` and `second_rename_moves_values_to_added_field.py`.
