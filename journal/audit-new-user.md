# Audit: a new user's path

A model that had not written the code followed the README and the manual. All times are from a 32-core machine that ran other
builds and clusters on the same cores (load average 40 to 196), so an idle machine is faster.

## What was run

| Path | Result |
|---|---|
| Fresh clone, empty Maven repository, 2 cores, `java` 17: `bin/keyflow demo --duration 30s` | Exit 0 after 3 min 20 s, downloads and build included; all 5,000 parcels matched |
| `mvn verify` in that clone, on the same 2 cores | A first run hit a compile error, since fixed. The second was stopped for lack of time after 27 min: the linters, unit tests and simulation had passed, and 9 of 14 process-level test classes had run. `BadInputIT` failed (see below) |
| `bash .ci/run` in a fresh clone, 16 cores | First run: 29 min, 1 of 52 process-level tests failed (see below). Second run, at 0a0cc6b with 4 Maven threads: 15 min 47 s, no failure |
| Ctrl-C during `demo`, in a terminal | Exit 130 after 0.9 s; none of the 7 processes and no directory remained |
| The README's console example, on other ports | Output as shown |
| From the tar.gz: the tutorial, its files extracted from the page, with a private Maven repository | Built, tested, ran; then upgraded with an added field |
| A job of its own (value, map and list state, three views, a Kafka sink) on one coordinator and two workers from `keyflow init`, with TLS | Same values after each of two SIGKILLs. `savepoint --stop`, `inspect`, a new jar (`int` to `long`, an added field) and `resume` kept the state |
| Shell completion in bash | Completes commands, subcommands and options |
| The dashboard in Chromium | `DashboardIT`; screenshots in light and dark mode, 1,400 and 500 pixels wide. The 1,000-worker status is synthetic |
| systemd, Docker, Kubernetes | Not run. `docs/deployment.md` lists the partial checks |

## Findings

| Finding | Fix |
|---|---|
| Two local clusters could choose the same ports, which were probed seconds before they were bound | The launcher binds the UDP port of the same number until it exits. Lock files would need a directory that all users share |
| `BadInputIT` on 2 cores: status counted 16 rejected records of 13. It added a worker's last sample to a newer checkpoint that contained the same records | A sample names its checkpoint, and older samples are omitted, so the count can be low for one sample but not high. The new simulation scenario reports 27 of 15 without the fix |
| The tutorial needed a checkout to install the API | The distribution has a `maven/` repository |
| The manual did not show how to serve list or map state; the first guess did not compile | Two examples |
| A node read classes from `job.jar` on first use, so overwriting it for an upgrade could break a running node (found by reading) | It loads a copy in its data directory |
| `local start --set` or `--job-jar` on a running cluster recorded the change without applying it (found by reading) | An error that names `local stop` |
| `init` with a coordinator port other than 7000 wrote a configuration that did not start | It writes `node.port` |
| Without `--ca-file`, a secured cluster gave only "header parser received no bytes" | The message names the options |
| `produce` reported plain success for a pretty-printed JSON array, whose 14 lines the job then rejected | A warning with the first line's number. The lines are still sent, because a job may read another format |
| Dashboard: rejected records had no partition, causes were cut off, a refused token was not reported as such, each refresh cleared the text selection, and a slow lookup could replace a later one | Fixed. Hot keys now link to their lookup |
| `OperatorProceduresIT` blocked a sink with `max.message.bytes=1`. The broker then refused its own abort marker (`RecordTooLargeException while sending txn marker`), and `InitProducerId` timed out | The limit is 80 bytes, above a marker and below any output batch. The assertions are unchanged. A second reader was asked and has not yet confirmed it |

Not fixed: at load average 196, a cold worker's join refused queries for about 5 s, nearly all of it in the replay phase.

## `keyflow produce`

Wall time of three alternating runs each, before the JSON warning was added:

| JVM options | 10 lines | 2,000,000 lines, 298 MB |
|---|---|---|
| `batch.jvm` (ZGC, 20 GB) | 4.5, 4.2, 4.1 s | 9.3, 9.2, 8.0 s |
| `command.jvm` (serial GC, C1 only, 512 MB), now used | 2.5, 2.2, 2.2 s | 8.9, 10.0, 9.5 s |

Small inputs are the common case, and the large one is about 7% slower.

Of 23 variants of a three-line file, 11 gave the same state as the original. In 10, the lines that were not valid records (CR
line ends, an array, a comment, a code fence, a trailing comma, numbers as text, NaN, infinity, `n/a`, null) became rejected
records, and the valid ones were applied. An empty file produces 0 records. A key in another Unicode normal form is another key.

## Tried and reverted

`mvn -T0.25C` in `.ci/run`: Maven warns that the toolchains plugin is not thread-safe, and the process-level tests, which take
most of the time, already run in parallel.
