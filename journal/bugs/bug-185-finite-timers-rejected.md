# The limit on periodic timers rejected finite ones

An independent tester (a model) found it with `bounded_end_rejects_finite_timers.py`. Each of a customer's 150 invoices had a reminder, which registered one escalation. At the end of bounded input, 100 of 350 escalations were rejected, half of them of other customers.

`TimerChainLimit` counted a key's successive calls that registered any timer, and then ended the chains of all keys. It now stores each timer's depth in its own chain, and ends only that chain.
Following only a call's earliest or latest successor would have been smaller, but misses a periodic timer that also registers a one-off timer.

A task stores up to 65,536 depths. Beyond that, and only after one chain has really reached the limit, timers without a stored depth end there too; otherwise millions of endless chains would take a quadratic time.
A periodic timer that ignores the final watermark still fires 100 more times, as documented, and a recovery restarts that count.

`BoundedInputTest.rejectsNoTimerOfAShortChain` shows it, and the script passes.

A second tester (a model) showed with `periodic_timer_never_ends.py` that the first fix could keep a job from finishing: distant timers filled the stored depths, so no chain reached the limit.
A full map now drops its latest timer instead of the new one (`TimerChainLimitTest`). Dropping the shallowest one failed too: a third tester's chain, which started after the map was full, never got in.
By the code, a chain is still not ended if each of its rounds registers over 65,536 timers in one task that precede the next round.
