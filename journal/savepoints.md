# Savepoints and operator restores

Every restore (a savepoint, an earlier checkpoint, moved offsets, a lost log) commits a manifest under a new checkpoint ID. So no
ID is reused, and no worker mistakes the state in its memory for the restored one.

## Copying

| Option | Assessment |
|---|---|
| Workers write a full snapshot | A second snapshot path on the workers, and impossible for a stopped job. |
| Copy whole objects | Copies superseded blocks and output, and detects no corruption. |
| Stream the listed blocks, still compressed, and check each CRC | Chosen. Constant memory; one thread on the leader. |

One run on an overloaded machine, file store, 1.9M keys, 525 MB of state stored as 161 MB, JVM start included: `savepoint` 2.7 s,
`restore` 2.1 s, `inspect` 4.4 s, `inspect --export` 18.9 s.

## Output

- A new cluster that first ran empty would publish the output of all its input again. So `checkpoint.initial-savepoint` replaces
  checkpoint 0. It is refused if the store has another cluster's checkpoints: after a lost log it would be outdated.
- A savepoint holds no output, so it completes only when the output up to its checkpoint is published.
- After a lost log, the store does not tell which manifests committed. Following base checkpoint IDs fails, because retention
  deletes checkpoints without output from the middle of the chain. So each manifest lists the earlier ones with unpublished
  output, and the restore publishes them under the old cluster ID, by which sinks deduplicate.
- A rejected record can exceed Kafka's request limit and would block all later output. The dead-letter topic gets a shortened
  copy; the store has the whole record.

## A failure that the process-level test found

`restore --skip-missing-input` first selected the latest checkpoint and then stopped the job, and refused if another had completed
in between. But checkpoints continue while one partition is unavailable, so the command failed. It now reads the latest checkpoint
after the job has stopped.
