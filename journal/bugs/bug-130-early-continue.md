# Bug 130: `100 Continue` precedes earlier responses

- **Found by:** the review in [audit-queries.md](../audit-queries.md).
- **Symptom:** In a pipeline, the interim response overtook the responses to queued requests.
- **Cause:** Netty's aggregator writes it while it decodes.
- **Fix:** `RequestAggregator` only reports the expectation, and `HttpConnection` answers it after the last earlier response.
- **Cost:** One counter for each connection.
- **Test:** `HttpServerTest.sendsContinueAfterEarlierResponses`, over a real socket, which fails without the fix.
