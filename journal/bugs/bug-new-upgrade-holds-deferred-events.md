# Bug new: an upgrade during a stalled fallback held events that never failed

**Found by** a tester (a model), on real processes, in two of two runs. It was a regression of the replay under recorded clocks.

**Symptom.** After a change of an event's field from `long` to `int`, `resume` exited with 0, but all 208 keys were refused or lacked events.

**Cause.** A checkpoint stores deferred events like held ones, but status, listings and the upgrade's check omitted them.

**Fix.** Such a checkpoint has the origins and schemas of the stage's inputs. An upgrade or a restore with a job that cannot convert them is refused before anything changes (`DeferredInputs`).
Applying the events at `savepoint --stop` was discarded, because a resumed job would get wrong timers and expiries. Converting them through JSON covers only some changes.

**Cost.** Such an upgrade needs the fallback to end first, which `keyflow restore` can force. The check covers all inputs of the stage, also one without deferred events.

**Test.** `UpgradeCheckTest.refusesAnEventTypeToWhichDeferredEventsCannotBeConverted` and `DataflowDeferredEventTest.recordsTheInputsOnlyWhileEventsAreDeferred`.

**Rerun.** On real processes, the upgrade was refused. After `keyflow restore` with the previous jar it was accepted, and the state was exact.
