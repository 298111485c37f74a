# Bug 121: `?key=A;1` answers for the key `A`

- **Found by:** an independent tester (a model).
- **Symptom:** Status 200 with the envelope of another key.
- **Cause:** Netty's `QueryStringDecoder` separates parameters at `;` by default.
- **Fix:** State reads and all routes get their decoder from `RequestTargets`, which separates only at `&`.
- **Cost:** `;` no longer separates the parameters of the admin API either. No document said that it did.
- **Test:** Two rows of `HttpServerTest.answersRequest`; both fail without the fix.
- **Rerun:** The case passes on real processes.
