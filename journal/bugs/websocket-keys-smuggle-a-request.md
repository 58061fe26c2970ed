# Old WebSocket keys smuggled bytes into another request

Found by a model that tested pages and wrote none of the code.

**Symptom.** After a GET with `Sec-WebSocket-Key1`, `-Key2` and 8 more bytes, the application received `SMUGGLEDGET` for another client, and its 405 was cached.

**Cause.** Netty decodes those bytes as a body. They were forwarded without a length, on a pooled connection.

**Fix.** The two fields together, or a repeated `Content-Length`, get 400. An upstream call also fails rather than send a body that its head does not frame.

**Test.** `WebApplicationIT.bodyThatOnlyWebSocketKeysAnnounceIsRefused`.

**Cost.** None.
