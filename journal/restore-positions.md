# Restoring at other positions, and the restore's plan

## The problem

A standby on a mirrored Kafka saw another topic ID. Its error recommended `restore --skip-missing-input`, which kept the state and read the mirror from offset 0. Every key counted twice, and
status was healthy. The cause was an inference: another topic ID was taken for new input. Nothing in a checkpoint tells a new topic from a copy.

| Option | Assessment |
|---|---|
| Find the checkpoint's last record in the new topic, by its checksum | Rejected. Equal records are common, the search reads the whole topic, and a miss proves nothing. The file source has just dropped such a search |
| Accept the stored offsets if the sampled records match there | Rejected. It helps only a mirror that keeps offsets, and a few samples do not prove that. There the unchanged output of `inspect --positions` suffices |
| Read MirrorMaker 2's checkpoint topic | Rejected. Its translation is conservative, so it repeats events, and other mirrors lack it |
| Refuse, and take positions from the operator | Chosen |

A source that is bound to a topic of another name is refused too, because MirrorMaker 2 renames topics by default. A further partition of a changed topic waits with the others, because a copy can be partitioned differently.

A recreated topic used to need one option, and now needs `--positions-at earliest`. A test that expects `--skip-missing-input` to continue there, or to be exact on a mirror, assumes the old procedure. So does one that only runs that command: it now finds a standby that waits.

On real processes with two brokers whose offsets differ, after a kill of all nodes under load and with translated offsets, all 14,500 events were in the state and in the mirrored output once. That run took a copy of the store over,
and had mirrored the whole output and its progress topic. No real MirrorMaker 2 was used.

## Incomplete files

Keeping the stored position of an omitted partition is exact if that position still verifies. But a file that lost lines by accident would then move only some partitions. Requiring all partitions
is wrong for the latest checkpoint, whose other offsets are outdated before the operator has saved the file. So fixed state and a changed topic need all partitions, and the latest checkpoint of the same topic does not.

## Rejected records

A restore decides by offsets whether the job reads a rejected record's input again. On a mirror it cannot. Treating the old topic as lost lists such a record as replayable while the mirror rejects it again, so a replay applies it twice.
These records become `ambiguous`, and the list of dropped splits notes the copy for later restores. The first version did so only if positions were given. But `--empty`, and state that has read nothing, need none and also read the mirror.

The model test of restores now mirrors its topic at random. It finds no lost or repeated event, and without that rule 66 of its 71 seeds repeat one. A held event has no split identity, so it can be listed as ambiguous once for each mirror.

## The plan

`RestoreProcedure` had 935 lines with five copies of the sequence check, claim, publish and import. The decisions are now the pure `RestorePlan` and `ImportPlan`, and one sequence executes them. The package did not shrink.
Input is now checked before the state is read, so a refusal no longer waits for a verification of all checksums.

The comparison of rejected records (`SkippedInput`, `KeptRecords`, `RepeatedRejections`) was to be replaced by generations: each restore would mark all later records as ambiguous. That was not done.
The released documents promise that records of skipped input stay replayable, and that those which are read again do not. Generations would leave that decision to the operator after every restore.

A restore of the latest checkpoint first saves what the workers have read. After a refused upgrade, as for a renamed mirror, the log still showed their attempt, and the restore waited a minute for workers that had ended. It no longer asks them.

A test that slows down the verification of a takeover must delay the reads of `.log` and `.snapshot` objects too. If it delays only `.data`, the takeover has already succeeded when its delay begins.

## Tiered storage

The reader validates a position by fetching the record before it, which for an idle partition can be only in tiered storage. Falling back to the leader epochs after any failed fetch would miss a restored
broker during a passing error. So the broker must confirm that the offset precedes its local log.
