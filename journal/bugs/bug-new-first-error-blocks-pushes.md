# Bug: a subscription's first error stopped all of a Java client's pushes

**Found by** a tester (a model), as pushes that were over 3 s late on overloaded cores. A developer (a model) repeated it.

**Symptom.** When the first subscribed key was held, a client with raw views delivered no push for 3.5 s, and for 2 s in a second run. RESP and HTTP subscribers of the same workers had no such gap.

**Cause.** `PushSubscriptions` parsed the error with Jackson's mapper, whose first use loads its classes on the event loop.

**Fix.** The codec's `JsonReader` parses that one string.

**Cost.** None.

**Test.** `ModuleDependencyTest.eventLoopsOfTheClientDoNotUseJackson` fails without the fix.

**Rerun.** In one run with the same load, the longest gap between pushes around the first error was 0.09 s.

The late first pushes of those runs are [bug 112](bug-112-chaos-limits.md): the client's reads took as long then.
