# Bug 122: concurrent `MGET`s get their connections closed

- **Found by:** an independent tester (a model).
- **Symptom:** With 24 clients and replies of 3 MB, 73 of 240 connections were closed, some inside a reply.
- **Cause:** The reply was assembled without admission control, and counted against the budget that closes connections.
- **Fix:** A reply over 16 KiB reserves its buffer in the large lane of `ReadPool` until the socket has accepted it. If other replies fill that limit, the whole `MGET` gets `-TRYAGAIN`. It does not wait, because partial replies that wait for each other's memory would deadlock. A client that reads nothing for `query.request-timeout` is closed, as for other large replies.
- **Cost:** One lock acquisition for each doubling of such a reply, and one for its release. Not timed.
- **Test:** `MultiKeyReadTest.answersOrRefusesConcurrentLargeRepliesAndReleasesTheirMemory`, which fails without the fix.
