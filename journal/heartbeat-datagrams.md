# Heartbeats that no work delays

## The problem

A worker sent its heartbeats from the thread that applied plans. With 1,000 workers a plan took 1.5 s, and each rebalancing evicted over 100 healthy workers.
Heartbeats also shared TCP's retransmission timer, so a network outage of 250 ms was followed by 350 ms of refusals. Each heartbeat carried the worker's whole report to all three
coordinators, and woke two threads on each. A leader whose standard error was not read hung in a log call and stayed the leader.

## Options

Only the last was built. The others were rejected by reasoning, without measurements.

| Option | Assessment |
|---|---|
| A new TCP connection after a missed grant | After a 250 ms outage, as little as 50 ms of the lease remains for a TLS handshake, and a stalled coordinator would get 1,000 handshakes |
| A second TCP connection on its own thread | Independent of work, but not of the retransmission timer |
| The connection's I/O thread sends heartbeats, and control moves to another | Each command costs a second wake-up, and large plans are still decrypted on that thread |
| Datagrams, keyed through the control connection, with that connection as the fallback | Chosen |

A datagram session ends with its connection. Otherwise a leader whose TCP port is blocked would count on workers that it cannot command, and would never transfer its leadership.
A follower's connection is now idle, so the worker pings it once a second.

## Measurements

All are from one machine of 32 cores with a load average of 20 to 70, so they are noisy. Runs include preemptions.

An idle worker of a local cluster of three with TLS, 5 to 15 s after its start and thus mostly interpreted. The versions alternated, and differ in other changes too.

| Threads | CPU ms per second | Runs per second |
|---|---|---|
| c92d8e4: control | 36.0, 35.1, 37.6 | 118, 85, 146 |
| Now: control | 11.3, 12.7, 12.0 | 16, 32, 35 |
| Now: liveness | 11.1, 12.8, 11.7 | 25, 46, 51 |

The budget of 4 ms for heartbeats is not met in that state. A warm worker was not measured.

A coordinator's liveness thread, with 1,000 synthetic workers that sent 20,000 datagrams of 29 bytes a second over loopback, used 280, 240, 223 and 263 ms per second
in four successive periods of 4 s, and ran 467, 362, 322 and 293 times a second. Loopback charges the delivery of each reply to that thread. A whole coordinator with 1,000 workers was not measured,
nor was the gain of delaying the leader's steps for reports.

## Wrong guesses

- **Datagrams alone outlast 250 ms.** An outage that starts just before a heartbeat is a silence of 300 ms, which was also the timeout for a lost machine. Heartbeats now repeat every 5 ms in the last 100 ms of a lease.
  Even so, 1 of 50 simulated phases rolled back with a probe timeout of 175 ms, and none with 185 ms. Every recovery from a lost machine starts 10 ms later for that.
- **Reading a grant 50 ms late is harmless.** When a lengthened lease became shorter, its deadline stood still, which counted as a gap in the renewals. With 50 ms more, that gap lengthened the lease again.
  Gaps now follow the granted requests instead of the deadline.
- **The control thread can log `lease_acquired`.** Another worker then served before the first such event of an attempt, which the simulation's check of L3 rejects. The liveness thread records it.

## Mutations of S1

| Mutation | Test that fails |
|---|---|
| No datagram session, so only TCP | `LivenessScenarioTest`: busy control threads, and the outage at 8 of 8 phases |
| No repetition near the lease's end | The outage, at 1 of 8 phases |
| A probe timeout of 175 ms | The outage, at 1 of 50 phases. The first version of the test had 8 phases and missed it |
| No fallback to TCP | The firewall that drops datagrams |
| The control thread's stall is ignored on a worker; on the leader | The stuck worker; the stuck leader |
| Datagrams continue after the connection has closed | Only datagrams reach the leader |
| A repeated datagram is accepted | `LeaseGrantorTest` |
| A grant's incarnation is not checked; an expired grant ends a lapse | `QueryFencingTest` |
