# Bug 138: simulated answers were staler than their `lag_ms`

Found by 11 of 25,000 new seeds of the random simulation. The causes were read from the traces, and the first three then shown by tests of their own.

| Cause | Seeds | Fix | Test |
|---|---|---|---|
| The length of a stop came from the coordinators' uptimes, and they had restarted during it | 804565, 808018 | Across a restart, their wall clocks give it | `ClockStopsTest`, `WitnessScenarioTest` |
| With a lease longer than the stop, a witness confirmed queries before a grant had shown the stop | Probably 807374, 808228, 809458 | A witness confirms nothing after a stop of over 350 ms | `WitnessClockTest` |
| A held key moved after a jump of its worker's wall clock | 706365, 804137 | [Bug 109](bug-109-lag-between-workers.md) | `ClockScenarioTest` |
| The clock stopped before the worker's first grant | 700793, 811858 | Every reply to a heartbeat has a clock reading | The random simulation only |
| The checker: the query had been sent before the stop ended, and its answer was right for that time | 706450, 803957 | Such a query's lag counts from when it was sent, as a client would check it | |

A wrong guess: the new scenario kept failing after the first three fixes. Its queries had waited in the paused process, which is the last row.

**Cost.** About 16 bytes in each grant, and one comparison for each confirmed query.
