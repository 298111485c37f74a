# A cursor skipped or repeated keys after a change of the sort key's type

Found by an independent tester, a model (`cursor_after_index_type_change.py`): after a constant was added before an enum's others, a walk lacked 50 of 300 keys, or repeated them.

**Cause.** A cursor holds stored keys, and its checksum covered only the state's name and the key. Such a deployment replaces the index by one of the same name, whose stored keys have other ordinals.

**Fix.** The checksum also covers the stage's generation and the number of dropped states of that name. Stored keys keep their bytes for as long as both stay the same, so exactly the cursors of a replaced state are refused.
A checksum of the key's schema would have refused a sorted map's cursors after harmless changes, such as an appended constant, and would have made every cursor invalid between nodes of 0.3.0 and 0.3.1.

**Cost.** Any change of an index's types replaces it, so its cursors also end if only the value's type has changed. For an index or a stage that a deployment has added or replaced, nodes of 0.3.0 and of 0.3.1 refuse each other's cursors. All other cursors are unchanged.

**Test.** `IndexTest.refusesCursorOnlyAfterTheIndexHasGotAnotherType`.
