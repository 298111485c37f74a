# `task-hangs-in-write` (open)

- **Found by:** a tester (a model), on real processes: six of six faults.
- **Symptom:** A task that hangs inside a write refuses that key group for up to 6.3 s (limit 5 s). Status then names `SLOW_VIEW`, as it can for a starved task.
- **Cause, read in the code:** The key group's `SequenceLock` stays open from the start of the hang, and `HealthMonitor.isHung` needs 5 s and the next statistics. A read's wait in `ReadSection` counts as the view's time.
- **Fix and test:** none was attempted, for lack of time. The worker's other keys no longer wait.
