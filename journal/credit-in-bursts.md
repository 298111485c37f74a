# Credit for a burst of slow records

Credit windows held one second of the tasks' measured capacity, which for fast records is the whole `shuffle.buffer-size`. When 200,000 records arrived that took 2 ms each, all were queued before the first step had ended.
No barrier passed for 45-120 s.

| Option | Outcome |
|---|---|
| Barriers that overtake records | Not built. Checkpoints, backups and handoffs would all have to store records in flight |
| A rate limit on the sources | Not built. It delays every burst by a fixed time, however fast the tasks are |
| A router's window follows its total traffic | Not built. The window is divided evenly, so one busy input among 50 would get too little |
| Each channel's window is at most its own traffic of the last second, plus 1/128 of the full window | Chosen. It doubles with each round trip, as in TCP's slow start |

A new epoch has its full windows for a second or more, so a replay does not start slowly. A keyed task also needed to notice sooner: a step of 128 KiB took seconds. Its calls now start at 2 KiB and double, and it ends after 5 ms.

On four cores of a busy machine, in one run each, a worker joined 18 s after its process was started, and 17 s if the records had always been slow. Neither run rolled back. The effect on throughput was not measured.

Not handled: queues that a backlog of fast records has already filled when the records become slow.
