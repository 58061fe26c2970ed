# One client took all connections

**Found by** a model that tested access control and wrote none of it.

**How it showed.** One address opened 3,300 watches, and another had 10 of 10 reads refused.

**Cause.** Only an idle connection was replaced, and a watch, WebSocket or slow upload is never idle.

**Fix.** At the limit, and with no idle connection, a new one closes a connection of the client that has most: the one that has gone longest without a new request. That client must have over 1/64 of the limit, and over twice as many as the new one's.
The counts come from the scan for idle connections, so nothing is counted below the limit.

**Rejected.** A fixed share for each address would cap a load balancer, which is one address. A share for watches would cap a site that mostly serves them, and HTTP/2 mixes both kinds on one connection.

**Tests.** `HttpLimitsTest.newClientDisplacesBusyConnectionsOfTheLargestOneUpToHalfOfItsCount` and `OpenPageBugsIT.watchesOfOneClientLeaveAConnectionForAnother`.

**Cost.** At the limit, a large client can lose a request in progress.

**What remains.** 64 addresses can still take all connections, and so can one client behind the load balancer that all others use.

**Independent test.** A model that wrote none of the fix displaced POSTs over HTTP/1.1, with and without TLS, and over HTTP/2. Each still purged the page that its response named. A displaced download never looked complete, also in HTTP/1.0.
