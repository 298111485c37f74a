# Bug: Registry replies were kept for good, and URLs were not tried in turn

Found by an independent tester (a model). A maintenance page with the status 200, an outdated latest version, or a replica that was behind blocked records although the registry was healthy.

**Cause.** Every reply with the status 200 was cached, and a 404 never led to another URL.

**Fix.** A reply that is asked for again is refreshed after 5 s. A body that is no JSON object is a failure, and a 404 for a GET tries the next URL within the request. The first version moved all requests after any 404, which a tester showed to starve other requests.

**Cost.** An unknown schema is requested from every URL.

**Test.** `SchemaRegistryTest`.

**Rerun.** The cases pass on real processes.
