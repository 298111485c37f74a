# Bug 122: concurrent `MGET`s get their connections closed

- **Found by:** an independent tester (a model).
- **Symptom:** With 24 clients and replies of 3 MB, 73 of 240 connections were closed, some inside a reply.
- **Cause:** The reply was assembled without admission control, and counted against the budget that closes connections.
- **Fix:** A reply over 16 KiB reserves 4 MiB in the large lane of `ReadPool`, and keeps what it needs until the socket has accepted it. It waits for that like a large read, and gets `-TRYAGAIN` after `query.max-queue-delay`. A first version reserved as the reply grew and refused at once, which turned 217 of the script's 240 requests into `-TRYAGAIN`. A client that reads nothing for `query.request-timeout` is closed, as for other large replies.
- **Cost:** Three lock acquisitions for such a reply, and a second read of one key after a wait. By default, 12 are assembled at a time. Not timed.
- **Test:** `MultiKeyReadTest.answersOrRefusesConcurrentLargeRepliesAndReleasesTheirMemory`, which fails without the fix.
- **Rerun:** On real processes, 222 of 240 requests got a whole reply and 18 got `-TRYAGAIN`. No connection was closed.
