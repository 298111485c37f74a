# Bug: A listener's checked exception silently ends its subscription

An independent tester (a model) found it: after `onAnswer` threw an `IOException`, as Kotlin code can, no answer and no error followed.

**Cause and fix.** `ViewSubscription` caught only `RuntimeException`, so the router never subscribed. It now logs every `Throwable`. There is no cost.

**Test.** `ViewSubscriptionTest` fails without the fix. The tester's case passes.
