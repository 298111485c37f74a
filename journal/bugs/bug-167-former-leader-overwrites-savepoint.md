# Bug 167: a former leader overwrote a confirmed savepoint

- **Found by** an independent tester (a model), with `former_leader_overwrites_savepoint.py`.
- **How it showed.** The leader was paused in `keyflow savepoint`. The operator deleted what it wrote and repeated the command. When the former leader continued, the savepoint became unreadable, or silently the older one.
- **Cause.** The location was checked only at the start, and every operation wrote `savepoint.manifest`. Two savepoints of a stopped job also shared the names of their objects.
- **Fix.** `SavepointWriter` puts a random ID into every name. It writes a claim, lists the location, and gives up if it finds another claim or a manifest. It then writes the manifest under its own name, and last as `savepoint.manifest`.
  If `savepoint.manifest` is that of an earlier savepoint whose objects are gone, readers take the manifest whose claim exists. A former leader that had passed its listing lost its claim when the operator emptied the location, and one that had not finds the successor's.
- **Options that failed.** Taking the manifest with the highest checkpoint ID: a leader that is paused before its checkpoint, and leads again later, has the higher one. So can another cluster. A conditional write: not every store has one.
- **A wrong first rule.** Readers always took a claimed manifest. A tester (a model) copied a savepoint over an earlier copy, which leaves two claims, and got the older state half of the time.
  An earlier savepoint of 0.3.0 beside a claimed one can be such a copy or a former leader's work, so it is refused with both remedies.
- **Cost.** Two more objects and two listings for each savepoint. Reading one needs the permission to list it. Release 0.3.0 reads only `savepoint.manifest`, which a former leader that is paused between its listing and its last write can still replace.
- **Test.** `FormerLeaderTest.lateSavepointDoesNotReplaceAConfirmedOne`, with a pause after each kind of write; `savepointThatIsCopiedOverAnotherReplacesIt` and `earlierSavepointOfRelease030BesideALaterOneIsRefused`.
