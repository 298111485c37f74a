# Bug new: a fallback revived expired keys

**Found by** two independent testers (models), on real processes. It was listed as `fallback-renews-expired-key`.

**Symptom.** Two keys with a count of 5 expired after the durable checkpoint, and one then had another event, before or during the outage. After a fallback or a restart of all nodes they had 5 and 6, instead of none and 1.

**Cause.** Job time continued from the durable checkpoint, and the replay is faster than the first run. Events before and after an expiry differ only in their side of a lost barrier, and the log had the offsets of the last barrier alone.

**Fix.** The log keeps the offsets and clocks of every unsaved barrier, and the replay runs under them. A key that seems expired before a call is deferred until all input has arrived, because an event in another split may have renewed it.

| Option | Result |
|---|---|
| Expire once, after the replay | The first fix. It left the key with a new event at 6 |
| Stop all sources at each lost barrier | Not built: about 40 job-wide rounds in every fallback of a job with a TTL |
| Expire only at durable checkpoints | Not built: expiry would be 10 s late, and stop in a store outage |
| Stamp replayed writes with the next barrier's time | Chosen. Alone, it makes a short TTL end one barrier later than in the first run, so that run now rounds too. Rounding only the expiry, and not the stamps, still failed the randomized test |

**Cost.** The log's state and a fallback's plans have up to 256 KiB more. A TTL below about 20 s ends up to one replicated checkpoint later. A deferred event costs as much as a held one: with 200,000 such keys on one worker, a fallback took 7.4 and 8.8 s instead of 1.2 s. Outside a fallback, a record costs a few null checks, which were not measured.

**Open** as `fallback-unknown-times`: the docs list the cases in which times are unknown, and a key can still keep expired state.

**Test.** `DataflowFallbackClockTest` compares random runs with their replays. Also `DataflowExpiryTest.replaysAnEventAfterTheExpiryOfItsKey` and `BarrierHistoriesTest`.

**Rerun.** `fallback_revives_expired_key.py` passed, and so did `restart_revives_expired_key.py` with SIGKILL and SIGTERM.
