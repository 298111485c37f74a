# Bug new: an absolute request target gets 404

- **Found by:** an independent tester (a model).
- **Symptom:** `GET http://HOST/v1/state/count/A` got 404 for a key that exists.
- **Cause:** Routes compared the raw target with their paths.
- **Fix:** `RequestTargets` converts the target to the origin form on arrival. Its authority replaces the `Host` header, so the check of allowed hosts applies to it.
- **Cost:** One comparison for each request.
- **Test:** A row of `HttpServerTest.answersRequest`, which fails without the fix.
- **Rerun:** The case passes on real processes.
