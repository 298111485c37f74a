# Bug: A lagging coordinator is blamed on its access to the store

Independent testers (models) saw it beside bugs 5 and 7: status said that an unready coordinator cannot reach the checkpoint store.

**Cause.** Its probe asked for the latest manifest in its own log, which the leader had deleted.

**Fix.** A later manifest of the cluster also proves access. That costs one listing when the manifest is missing.

**Test.** `DependencyProbesTest` fails without the fix. It was not rerun on real processes, because those cases no longer leave a coordinator behind.
