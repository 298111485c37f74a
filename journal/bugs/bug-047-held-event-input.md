# Bug 47: an upgrade passed a held event to another input

Found by an independent tester (a model). After the inputs of a stage were swapped, a held scan became an empty manifest. With inputs of one type, it went to the wrong function unchanged.

**Cause.** A held event named its input only by index.

**Fix.** A held event also stores the names of the nodes before each input. `InputMatcher` selects by those, then by the event's source, then by its type; the last two also serve events of 0.2.0. Without a single match the event stays held with that cause. Two inputs with the same nodes and the same type differ only in their functions, and keep their indexes.

**Cost.** A held event grows by those names. A held key's header has version 3.

**Test.** `HeldEventInputTest`.

**On real processes.** `upgrade_converts_held_event_of_other_input.py` passed.
