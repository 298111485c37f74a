# Injected environment, configuration and the local cluster

**One environment interface for a whole node.** The simulation had to run production classes. One option was a pure state machine
per protocol with its own inputs and outputs, which leaves the code that connects them untested. Instead `NodeEnvironment` supplies
clock, threads, randomness and transport, so the simulation runs entire workers and coordinators. The cost is that it interleaves whole
tasks and so cannot show a data race.

**`CLOCK_BOOTTIME` through a foreign call.** `System.nanoTime` stops while a machine is suspended, which would extend a lease.

**An exception on an engine thread stops the process.** A crash is a fault that the protocols already handle.

**Configuration keys are annotated record components.** Binding, the nearest-key error, environment variables and the reference page
all derive from them. Scalars are read as text, because YAML's typing turns the name `007` into 7. YAML aliases are refused: the parser
returns the alias's name as if it were the value.

**The local cluster probed for free ports, and that failed.** A node binds 10 s after the probe, so two clusters that started together
collided. Blocks of ports are now reserved.

**The peers' harness** in `benchmarks/peers` predates the implementation. It was copied in unchanged, apart from formatting.
