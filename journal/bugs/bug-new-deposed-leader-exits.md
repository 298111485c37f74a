# Bug: a leader that stepped down could exit

**Found by:** a tester (a model), once, during the first elections of a cluster on busy cores. 330 pauses of the leader did not repeat it.

**Symptom:** The coordinator exited with code 70 after `IllegalStateException: currentTerm: expected == 3 but computed == 4`. The other two continued.

**Cause:** Ratis cannot describe a leader between the rise of its term and its step-down. `ElectionProber` asks for that description twice a second. In 0.2.0 the exception would have ended that thread silently; since such failures stop the process, it ended the coordinator.

**Fix:** In that state the prober treats its member as no leader, and probes the peer. No other code asks for the description.

**Test:** `ElectionProberTest` fails without the fix. The race could not be produced on real processes, so the fix is not confirmed there.

**Cost:** None.
