# An HTTP/1.0 request could have two Host fields

Found by a model that read the HTTP front end and wrote none of it, and shown in a unit test.

**Symptom.** The request was accepted. On an upstream route its first `Host` selects the page and both reach the application, so one that uses the last or joins them renders a page that others then get.

**Cause.** The check for exactly one `Host` applied only to HTTP/1.1, where the field is required.

**Fix.** A repeated `Host` gets 400 in every version.

**Test.** The ambiguous requests of `HttpLimitsTest`.

**Cost.** None.
