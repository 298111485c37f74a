# Bug 111: large restarts exceed their limit (open)

- **Found by** the fleet runs of [restart](restart.md) and [fleet-0.2.0](fleet-0.2.0.md).
- **Repeated** once with `keyflow bench --profile smoke --workers 40 --fault pause-worker,kill-worker,restart-all` on 16 cores of a busy machine.
  The restart took 42.4 s. The processes started over 16 s and the leader was elected after 26.7 s, so 43 cold JVMs on those cores explain most of it. That says little about a fleet.
  The pause and the kill took 1.35 and 0.29 s, with one attempt each, and no rollback was needless.
- **No fix** was tried, and there is no test.
- **No timer was found** in two more restarts, of 8 workers on 4 cores of a busy machine. They served after 65 and 57 s, and the cores had no idle time.
  The election ended after 47 and 38 s, and the attempt started 8 and 11 s later. Saturated cores can hide a timer, so that phase deserves a quiet machine. The fleet's wait of 9.9 s for lost workers was [already removed](restart.md).
