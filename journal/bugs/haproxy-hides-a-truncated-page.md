# Behind the shipped HAProxy file, a truncated page looked complete

Found by a model that tested the reverse proxy and wrote none of it.

**Symptom.** An HTTP/2 client got half of a page as a complete 200, and a 304 then confirmed that copy.

**Cause.** HAProxy 2.6.12 ends an HTTP/2 stream normally when its HTTP/1.1 server closes within a chunked body. The edge truncated correctly.

**What failed.** A fix in the edge would also protect copies of the file. But with a mock server, HAProxy also ended the stream normally after an invalid chunk size, with and without a pause before the close, and after a chunk that lacked its data (2 runs each). Over HTTP/1.1, curl reported each.

**Fix.** The file offers HTTP/2 only from HAProxy 3.2. Built from their release tags, 2.8.0, 3.0.0 and 3.1.0 hid the mock's truncation too, and 3.2.0 and 3.4.0 reset the stream.

**Test.** `LoadBalancerIT.assertTruncationIsVisible`, for both files.

**Cost.** Before 3.2, a browser opens at most six connections to the site, and each watch takes one, as behind the nginx file.

## Independent test

The tester is a model that wrote none of the change, and used real processes. It read the change and repeated the original case, which passed. It tried no further faults.
