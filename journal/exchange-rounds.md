# Rounds and the shared thread

## Problem

A `peyto` worker handles 2,000 scans/s, which take about 20 ms/s at the cost per scan of `dense`. On the fleet, its source, exchange, keyed task, backups and
control took 72 ms/s in 415 runs, and the p99 from a scan's production to a query was 111-158 ms. The aims were 35 ms/s, 100 wake-ups and 80 ms.

## Roofline

Producers linger for up to 25 ms, and a record then waits for up to one period. The 99th percentile of two such uniform waits is 53 ms for a period of 32 ms. That leaves
27 ms for the broker and three hops, provided that the record waits only once. So 31 rounds a second is about the least for 80 ms. Each needs one fetch, one message
out, one message in and two wake-ups. The system calls for that are about 6 ms/s in the profile. A gateway of 25 machines adds 31 messages each way per round.

## Measurements

Virtual machines with 8 cores and 8 workers, TLS, one run per row. Figures are ms of CPU time per second / scheduler runs (rows 1 and 2) or wake-ups (row 3), as
means over a machine's workers including its gateway, on machines with little stolen time. The runs are of different commits, so they include other changes:
huge pages and less inlining from row 2 on, and the ahead-of-time cache in row 3. **Each change's own gain was not measured**, except where one thread shows it.

| Design | Machines | Source | Exchange | Keyed | Backups | Control | Sum | Freshness p50 / p99 ms |
|---|---|---|---|---|---|---|---|---|
| 1. Rounds of 20 ms by the wall clock, fetches of 50 ms, 8 holders | 7 | 17.8 / 37 | 24.2 / 169 | 11.0 / 99 | 11.7 / 72 | 7.4 / 38 | 72 / 415 | 64 / 158; 59 / 111 for c92d8e4 |
| 2. Pipelined rounds of 32 ms, direct fetches, 4 holders | 7 | 21.1 / 49 | 14.9 / 91 | 6.6 / 43 | 8.3 / 51 | 7.0 / 32 | 58 / 266 | 48 / 99 |
| 3. The same on a shared thread | 25 | 2.4 / 4 | 36.7 / 95 | 0.8 / 5 | | | | 58 / 114 |

In row 2 with the cache, the first three threads took 41-44 ms in 156 wake-ups. In row 3 they take 38-42 ms in 104, although a gateway has four times as many remote links.
The mean of all 25 machines in row 3, of which the hosts withheld 14 cores, was 50 ms for those threads, 9.6 for backups and 7.5 for control, in 162 wake-ups.

On `dense` with 600,000 parcels, alternating on a host with much stolen time, the maximum was 296k, 291k and 300k scans per CPU-second before, and 309k, 360k and 310k with
the changes up to row 3. That shows no loss, and is too noisy to show a gain.

## Decisions

- **A round clock instead of the wall clock.** The fleet's clocks differed by up to 65 ms, which is two rounds. Each message carries the sender's round time, and a receiver adopts a later one.
- **Fetches end on schedule at the broker,** through their maximum wait. A fetch without a wait at the round's start would cost a second wake-up.
- **Fixed phases, and a late batch waits a round.** Forwarding late batches at once was not built: one of 24 machines is late in most rounds, so every worker would receive and apply twice per round.
- **Requests bypass `NetworkClient.poll`,** which ran twice per fetch. The cost per fetch fell from about 800 to 550 µs, which only paid for 31 fetches instead of 20.
- **Tasks move between their own thread and the exchange's,** instead of a fixed mode per worker. Load, recoveries and slow functions change over time. Gateways never run the job's code on that thread.
- **Backups keep their thread.** Their wake-ups come from barriers, which must not wait for a round, and seeds must not delay records.
- **Four holders above 24 workers.** A lost machine now adds a quarter to each successor's load instead of an eighth.
- **Gateways by cores.** 20 workers on 8 cores had three gateways, and so three messages each way per worker and round.

Two changes followed row 3 and have no fleet figure here. A steady fetch is repeated from its encoded form, because selecting the broker and encoding were 40% of a fetch.
And each reader requests its delivery early by an adaptive lead. The median rose by 10 ms from row 2 to row 3, which fits a third of the records missing a round.
A queue at the brokers, where 50 fetches end in the same millisecond, is the suspected cause, but it was not traced.

## Wrong guesses, and what remains

- I expected wake-ups to dominate. Their kernel time was about 15% of these threads. The rest is code that is cold after every sleep: copying a map with one entry takes about 10 µs.
  So cost follows the number of rounds and the amount of distinct code in each, and removing a third of the wake-ups gained much less than a third.
- I expected the direct fetch to save 60%. It saved 30%, and its profile is as flat as before.
- In row 3, an ordinary worker's thread spends 26% on fetching, 25% on decoding, applying and snapshots, and most of the rest on its two TLS messages per round.
  The CPU aim and the freshness aim are both missed, and `shuffle.message-budget` trades one for the other.
