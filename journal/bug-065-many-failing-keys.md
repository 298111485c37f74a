# Bug 65: 100,000 keys that fail at once delay healthy keys

Found in the measurements of [held-events.md](held-events.md). **It is open.** `many_failing_keys_delay_healthy_key.py` measured 1.4 s against its limit of 1 s, and in a second run just passed with 1.0 s, on 4 cores of a loaded machine. Its control took 0.1 s.

**Cause.** A task applies its events in order, and holding a key costs many times as much as an ordinary event. The earlier profile of that path is flat.

**Fix.** None was tried: only a faster path would help. No event is lost, and `lag_ms` shows the delay.

**Test.** `HeldKeyCostTest` is expected to fail. It compares allocated bytes, because tests assert no duration.
