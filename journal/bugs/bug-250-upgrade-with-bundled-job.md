# Bug 250: the upgrade node by node stops at the first worker if the job is a bundled one (open)

Found by an independent tester (a model), with `upgrade_with_bundled_job.py`. Without `job.jar` and without a deployment, the first upgraded worker never passed `/readyz`. Status named no cause, and `keyflow wait` succeeded.

**Cause.** The configured job's fingerprint covers the bytes of its jar, and the jar of the examples has its release's version in it. The leader admits a worker with its own fingerprint, for a change of the job by a restart, but gives it no key groups while the former job runs.

**What is fixed.** Such a worker is a redundancy gap, so status names it and `keyflow wait` fails. An operator no longer removes one worker after the other. The upgrade procedure says to keep the jar.

**What stays open.** The worker still gets no key groups. A fingerprint without the jar's metadata would not help: the running job's is that of 0.3.0, one digest of the jar, the class, the parameters and the sources.
Without the former jar, a new worker cannot tell whether only the jar differs. Accepting it anyway could run two different jobs in one attempt (J1).

**Tests.** `RedundancyScenarioTest.namesAWorkerThatHasTheJobOfTheCoordinatorsButNotTheRunningOne`, and `admitsAWorkerWithTheBundledJobOfAnotherRelease`, an expected failure.
