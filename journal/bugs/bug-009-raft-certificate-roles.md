# Bug 9: Coordinators send Raft requests to a worker's certificate

The docs stated this limit, and an independent tester (a model) showed it with a TLS server on a stopped follower's port.

**Cause.** Only Raft's server checked the role, and took every unmarked certificate of the authority for a coordinator's.

**Fix.** `CoordinatorTrustManager` refuses a server with a worker's certificate. `RaftPortGuard` also requires that a caller's certificate names a host of `cluster.coordinators`, which a coordinator's does already. The mark is compared without case.
An unmarked wildcard that covers both roles' hosts keeps both roles, because nothing in it tells them apart. No certificate needs to be reissued.

**Tests.** `NodeIdentityTest.raftClientRefusesAServerWithAWorkersCertificate` and `raftPortRefusesAnUnmarkedCertificateOfAnotherHost` fail on 0.2.0. In the tester's case, 0 of 556 handshakes completed.
