# Bug: another converter with the same wire type changed every stored value

Found by an independent tester (a model). An upgrade from `EpochSeconds` to `EpochMillis` was accepted, and turned a time in 2027 into one in 1970.

**Cause.** The stored schema had only the wire type.

**Fix.** It also has the converter's simple class name, and an upgrade to another name is refused. A schema of an earlier release has no name, so the first upgrade from it is unchecked. An edit within a converter is a change of the job's code, which no schema shows.

**Cost.** A converter's class cannot be renamed while state uses it.

**Test.** `FieldChangeTest.refusesAnotherConverterWithTheSameWireType`.

**On real processes.** `changed_converter.py` passed.
