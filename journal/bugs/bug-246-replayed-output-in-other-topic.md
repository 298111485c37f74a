# Bug 246: replayed output reached another sink's topic

Found by an independent tester (a model), with `replayed_output_reaches_other_topic.py`. A deployment swapped two sinks' names with their bindings while a replay was queued, or before a restore repeated it. All its records went to the other topic.

**Cause.** The leader resolved a record's topic to a sink's name when it wrote the replay, and the worker matched only that name.

**Fix.** Workers know the URIs of their job's sinks, and resolve the topic again when they apply the record, by the same rule. No format has changed.

- **Cost.** None. During an upgrade, a worker of 0.3.0 still goes by the name.
- **Limit.** If no sink has the record's topic, it goes to the sink with its name, as documented.
- **Test.** `RejectedRecordResubmissionTest.sendsASinksRecordToTheSinkThatHasItsTopicNow`.
