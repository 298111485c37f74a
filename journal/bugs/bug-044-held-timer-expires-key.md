# Bug 44: a held key expired although its timers had just written it

Found by an independent tester (a model). A key with a TTL of 15 s and a timer every 2 s was held for 20 s, and was absent after its release.

**Cause.** A held timer stamped its writes with the source time of the key's last held event.

**Fix.** A held timer stamps its writes with the present job time. The check for expiry before the call keeps the old time. Storing a clock with each held timer would not suffice: a periodic timer registers its successors only during the release.

**Cost.** Such a key can live longer by the duration of its hold.

**Test.** `TimeSemanticsTest.keepsAKeyWhoseTimersWriteWhileItIsHeldForLongerThanItsTtl`.

**On real processes.** `held_timer_expires_key.py` passed.
