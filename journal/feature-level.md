# The feature level

## Problem

A rolling upgrade from 0.2.0 to 0.2.1 ended every worker. New coordinators joined the old cluster and reported ready. Once one of them led, it wrote log entries
of its own format, at which the old followers stopped, and it refused every worker for its protocol version.

## Options

| Option | Result |
|---|---|
| Each pair of nodes negotiates a protocol | Rejected. Stored formats and the state machine need one decision for the whole cluster |
| The level rises by itself when the last node has been upgraded | Rejected. An operator could then not observe the new version and take it back |
| A setting on every node | Rejected. It needs a second rolling restart, and nodes can disagree |
| A level in the log, raised by a command | Chosen |

## Decisions

- `SupportedLevels` is a table from a level to its formats. Writers take the format of the cluster's level, and readers accept those of the build's highest.
- 0.3.0 has only level 1. Releases before it have no level and do not mix with it: supporting their messages would keep the replay clocks, which this release deletes.
- Workers are not told the level yet, because nothing that they do depends on it. A leader of 0.3.0 can only be at level 1, so a later release can add the field and take its absence for 1.
- The leader asks the followers when the command arrives. Its periodic views can be 1.5 s old, and a follower may have been restarted since.
- The target is the highest level of *any* node. With the leader's own highest level, an old leader would report success in the middle of an upgrade.
- A node can still restart with the old version between the check and the commit. Locking admissions would need another log entry. Instead, the leader checks its workers again when the level changes,
  and a coordinator stops at the entry. Either costs what a crash of that node costs.
- Coordinators report their level to each other. An old one with an empty or old disk therefore exits before it votes, and not only when it reaches the entry.
- The entry that raises the level has the old format, so an old coordinator can read it and name the remedy.

## Test

`RollingUpgradeIT` compiles `SupportedLevels` with a second level and later formats into a copy of the distribution. A system property would have been shorter, but would be a switch in the product that only a test uses.
