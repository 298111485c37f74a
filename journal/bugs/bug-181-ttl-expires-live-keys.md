# Keys expired although their next events were in time

Both cases were documented limits of 0.3.0. An independent tester (a model) showed them on real processes, with `known_ttl_expires_live_key_when_full.py` and `ttl_ignores_held_events.py`:
a key with an event every 250 ms lost its count after 10 s of full state, and 20 of 20 keys lost theirs while an earlier stage held their events.

## Cause

A full worker advanced its own source time, so that the TTL would end the pause of the input. And a stage forwarded its barriers' source time regardless of its held keys; only pending calls limited it.

## Fix

The forced source time is deleted. A barrier's source time no longer passes the arrival of any held item (`HeldKeyLimits`), nor a held source record.

An independent tester (a model) then showed with `held_source_record_stops_ttl_job.py` that a held source record could fill the state, whose pause stopped its retries for good. Failed source records are now retried during a pause.

## Cost

A job whose state is full, cannot move to the disk and has unread input stays paused until it gets more memory, even if its TTL would have freed enough (`full-state-stops-ttl`). Status says so.
Later stages keep their keys while an event is held before them, so their state grows until it is resolved.

## Tests

`DataflowTimerRecoveryTest.firesTimersButExpiresNoKeyWhileTheStateIsFull` and `keepsAKeyWhoseNextEventIsHeldBeforeItsStage`. `TimeChecker` has no exemption from K6 left. Both scripts pass.
