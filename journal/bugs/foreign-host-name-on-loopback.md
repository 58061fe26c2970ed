# A loopback node gave its backup and unrouted keys to any host name

Found by a model that checked the arguments for [the loopback exception](limits-of-the-threat-model.md).

**Symptom.** On a node without tokens, `GET /store/backup` with `Host: www.example.com` returned the whole store, and the client port returned every key without a route or under a public `upstream` route. A browser sends those requests for a site whose name resolves to loopback, as does a proxy that keeps `Host`.

**Cause.** Only forwarding fields and `Origin` marked a request as not local, and a GET to a page's own site has no `Origin`.

**Fix.** An admin request needs a `Host` that is an address, `localhost`, or a name in `listen` or `shards`.
A read that only the loopback exception allows may also use a name that nobody can register, such as `edge` or `www.test`, because local test clients send those. Only whoever controls the machine's own resolver can serve a site under one.
A forwarding field does not lift that for an unrouted key, because the site's script can send one. Writes need no such check: a browser sends `Origin` with them.

**Test.** `AccessControlTest.loopbackPortsAreOpenOnlyUnderTheirOwnNames`.

**Cost.** Under another alias of loopback, admin requests need a token. Under a public name, as behind a local proxy that keeps its site's `Host`, stored keys need a route.
