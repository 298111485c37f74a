# Bug new: a fallback of an idle job omits a timeout that a timer had started

**Found by** an independent tester (a model). It is open as `idle-fallback-omits-timeout`.

**Symptom.** In one of six runs on real processes, 6 keys of a second stage lacked a timeout that had fired 0.6 s before their next event. A script that aimed at the cause below passed nine rounds, so that run may have had another one.

**Cause,** as a unit test shows it. A replayed event sees its later barrier's time, which postpones its timer by up to one barrier interval. If a barrier lies in between, the timer's output gets the next one, which in an idle job is seconds later. The second stage's timer is postponed as far, and the key's next event deletes it.

**Not tried,** for lack of time. The history could record until when a stage fired no timer, as [it does for events](bug-new-fallback-of-idle-job.md), and a postponed timer within that period could keep the earlier barrier.

**Test.** `DataflowFallbackIdleTest.repeatsATimeoutThatATimerStartedJustBeforeAnIdlePeriod`, an expected failure. The same case passes if the barrier follows the postponed timer.
