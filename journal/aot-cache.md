# Compilation in many small workers

Each of 200 workers spent 25-40 ms per second compiling, for minutes, and again in its first recovery. With 20 workers on a machine, compilation saturated
the slowest machines until workers were evicted. By compile task the cost is flat: no package has more than a tenth of it.

## Options

Ten workers of one cluster on an overloaded machine, each with other options, at 400 scans/s and about 85 queries/s over TLS. One run of 2.5 minutes, with one worker killed.

| Options | CPU seconds | Of these, compilers | Other threads in the last 20 s, ms/s | PSS, MB |
|---|---|---|---|---|
| Before | 45 | 21.2 | 128 | 312 |
| Less inlining | 38 | 13.1 | 137 | 296 |
| Thresholds of the optimizing compiler x 8 | 41 | 9.7 | 191 | 302 |
| No optimizing compiler | 27 | 1.5 | 173 | 256 |
| Cache | 36 | 17.4 | 114 | 265 |
| Cache, less inlining | 30 | 10.3 | 127 | 254 |
| **Cache, less inlining, no uncommon traps** (chosen) | 31 | 11.8 | 128 | 260 |

On a fleet of 56 workers at Peyto's load per worker, all with less inlining, a worker took 141 ms/s without the cache (29 in the optimizing compiler), 119 (10) with it,
121 (6) also without uncommon traps, and 168 without the optimizing compiler. One run, with different options on different machines.

- **A wrong guess: that the cache removes compilation.** JDK 25 stores profiles, not code, so nearly the same methods are compiled, only earlier. What it saves is the time in the interpreter
  and the profiling tier: 30% of the other threads' time in the first 10 s, and 15-25% on rarely running threads for minutes. With its classes but `-XX:-AOTReplayTraining`, neither gain appears.
- Higher thresholds leave code in the profiling tier, which is slower than not optimizing at all.
- Less inlining costs 4-10% for good, so it pays only in a worker's first quarter of an hour. It was reverted for that reason, and restored after the evictions. Large workers keep the JVM's defaults.
- Without uncommon traps, a first recovery deoptimized 7 sites instead of about 90, in one run each. It is not measured on `dense`, so large workers keep the traps.
- Not tried: a low priority for the compiler thread. It takes the JVM's locks and must reach safepoints, so on a saturated machine every thread would wait for it.

## Where the cache comes from

A cache fits one JDK build, and the two have 190 MB, so the tarball has none. `keyflow train` runs a real cluster with TLS, Kafka, gateways and witnesses. The recording worker joins, survives
two recoveries, meets malformed records and drains. The leader supplies the coordinators' cache, whose gain is not measured. Not trained: S3, failing keyed functions, timers, sinks and the user's own classes.

A node does not start the training by itself, because 3 GB and three cores beside a production worker could cause an outage. So the cache is optional, and every warm-up stays.
Those that run the job's code would be needed in any case.

Temurin 25.0.3 accepted a cache although all jars had new modification times, so its check for changed jars cannot be relied on. The file's name therefore contains a checksum of the JDK's
release file, Keyflow's jars and the other jars' names and sizes, which takes 30 ms per start. A truncated cache, a debugger and further module options each gave a message and a normal start.

## Memory

A small worker with 28 MB of state, its backups and S3 had 452 MB resident: heap 99, state allocator 98, metaspace 62, direct buffers 39, code 30, shared libraries and classes 35, and about 90 in other
`malloc` memory and the collector's tables. The cache replaces most of the metaspace by 83 MB of file pages, mostly shared. On the fleet that gives 410 MB resident and a PSS of 348. **The target of 270 is missed.**

| Not chosen, one run each | Saves, MB | Cost |
|---|---|---|
| `io.netty.allocator.lowMemory` | 16 | About 4% on the network threads |
| Netty's pooled allocator with 512 KiB chunks | 14 | About 10% on them |
| A young generation of 24 MB | 10 | More collections |
| Compact object headers; two `malloc` arenas | Within the noise of 15 | |
| The serial collector | 20 | Full collections of over 100 ms |
