# Bug 12: A coordinator accepted no entry for 3 minutes

A chaos run showed it once, after `stale-majority` ([the consensus entry](../consensus.md)). **It was not reproduced, so its cause is not proved.**

Two causes of the same symptom, a live coordinator that refuses entries, are fixed and tested: [a higher term](bug-007-restart-with-higher-term.md) and [a poller thread that has ended](bug-008-certificate-copy-ends-poller.md). The second fits the missing polls of that run, and now stops the process.

After those fixes, `keyflow chaos --seed=12` ran 21 faults of coordinators and their disks, 2 of them `stale-majority`, without a violation.
