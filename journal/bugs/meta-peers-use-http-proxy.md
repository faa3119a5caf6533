# Meta nodes send their replication to `HTTP_PROXY`

**Open.** Found by an independent model-run test. No fix was tried in this round.

**Symptom.** Meta nodes send their replication to `HTTP_PROXY`, so a cluster may not start. List them in `NO_PROXY`.

**Cause,** by reading. etcd's transport uses `http.ProxyFromEnvironment`, which `buildServerConfig` does not override. Go exempts loopback addresses, so other tests miss it.

**Test.** `TestMemberIgnoresTheHTTPProxyOfItsEnvironment`, expected to fail.
