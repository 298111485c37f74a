# The identity of input files

## Problem

Version 0.2.1 guessed what had happened to a directory. It compared names with patterns of backups and rotations, and searched files for shared runs of lines,
in about 1,400 lines of code. Each fix added a pattern, and four known issues remained, three of which counted lines twice or skipped them.
One cannot be fixed that way: `sed -i.1 s/1/2/ log` and a rotation leave the same bytes under the same names. The missing facts are whether the user rotates files,
and what the reader last saw.

## Options

| Option | Assessment |
|---|---|
| More patterns and a longer search | Cannot separate the case above. Each discovery read up to 2 MiB per pair of files |
| The name alone is the identity | The smallest. But renaming a finished file reads it again, and every rotation needs an operator |
| Inodes | Not tried. A copy has another one, a deleted file's is reused at once, and a restore on other machines has none |
| Checksums prove a rename, a setting declares rotation, and all else stops | Chosen |

The connector decides (`SplitEnumerator.compareSplits`), and the leader only applies the result. That replaced four comparison methods of `PositionVerifier`.

## What a position records

Fingerprint v3 adds facts that only the reader has. Formats v1 and v2 are read as "unknown", which leads to a refusal, and the reader completes them.

| Fact | Without it |
|---|---|
| Whether the file had further bytes | A deletion must always stop the source, or never |
| Whether the name had other content (`changed`), or none (`deleted`) | An edit and a later rename look like a deletion and a new file. The leader also could not tell that the offset is final |
| The names under which it was read | After `mv log log.1` and a discovery, an edited `log` is a new name |
| A checksum of the first two lines | A rename between an edit and the next poll looks like a deletion and a new file |
| The start of a file that is still unread | A rotation gives its name to a file with the same header, which is read twice |

The position of a deleted file stays, because removing one restarts the job, and because the name and the start must remain known. Beyond 2,000 of them, one restart removes all but the last 1,000.

## What failed

- **The first prefix checksum that covers two lines**, instead of a checksum of exactly those. Prefixes end at powers of two, so of a file with a header and one event only the header was
  compared, and it waited as the copy of any deleted file. The random rotations failed in 10 of 150 seeds.
- **Continuing a rotated file that has only a header.** The next rotation gives its name to a longer file, which its reader would read again. Such a file may no longer grow under that name.
  Applying that rule to every name counted the only line of a file twice, in 1 of 150 seeds.
- **Moving the position at once when its name has new content** was rejected: the reader would be idle at the end of `log.1`, and `lag_ms` would hide the stopped source.
- **Letting `--skip-missing-input` place a position in an edited file.** Among lines of equal length nothing locates an edit, so the operator now gives the offset.
- **Waiting for the reader's record of every deletion.** With `source.follow-rotation` that kept new files unread while the store was slow, and proved nothing more. Only a name that is used again now waits for it.
- **Comparing each renamed file with each position of the same first line** took 11 to 28 s for 10,000 files.

## Cost

One run of the listing and the comparison on a busy machine, with files of 100 lines and a header of 0, 1 or 20 lines:

| Files | First discovery | Later ones | After all were renamed |
|---|---|---|---|
| 1,000 | 42 to 62 ms | 51 to 71 ms | 52 to 77 ms |
| 10,000 | 405 to 478 ms | 458 to 574 ms | 491 to 665 ms |

A comparison reads 16 KiB of a file, whatever its size. Files below 8 KiB that are mostly a common header share all prefix checksums, and are compared in pairs once:
10,000 files of 20 header lines and one event took 9.5 s at their first discovery, and 364 ms later.

## What cannot be known

Lines that are appended to a file and deleted with it before a reader polls leave no trace. A new name whose first two lines are new is new input, even if it repeats later lines.
With `source.follow-rotation`, so is an edit that leaves the files of a rotation. The guarantees state these as conditions.
