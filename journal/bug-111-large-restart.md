# Bug 111: large restarts exceed their limit (open)

- **Found by** the fleet runs of [restart](restart.md) and [fleet-0.2.0](fleet-0.2.0.md).
- **Repeated** once with `keyflow bench --profile smoke --workers 40 --fault pause-worker,kill-worker,restart-all` on 16 cores of a busy machine.
  The restart took 42.4 s. The processes started over 16 s and the leader was elected after 26.7 s, so 43 cold JVMs on those cores explain most of it. That says little about a fleet.
  The pause and the kill took 1.35 and 0.29 s, with one attempt each, and no rollback was needless.
- **No fix** was tried, and there is no test.
