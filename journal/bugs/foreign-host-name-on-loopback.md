# A loopback node gave its backup to any host name

Found by a model that checked the arguments for [the loopback exception](limits-of-the-threat-model.md).

**Symptom.** On a node without tokens, `GET /store/backup` with `Host: www.test` returned the whole store. A browser sends that request for a site whose name resolves to loopback, as does a proxy that keeps `Host`.

**Cause.** Only forwarding fields and `Origin` marked a request as not local, and a GET to a page's own site has no `Origin`.

**Fix.** An admin request also needs a `Host` that is an address, `localhost`, or a name in `listen` or `shards`.
The same check on the client port was undone: it refused a local load test that sent its site's `Host` with every read. That port's [loopback exception](limits-of-the-threat-model.md) therefore still lets such a site read, but not write.

**Test.** `AccessControlTest.loopbackAdminPortIsOpenOnlyUnderItsOwnNames`.

**Cost.** Another alias of loopback needs tokens for those requests.
