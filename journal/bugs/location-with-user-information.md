# A Location with user information was not purged

Suspected by a model that tested pages and wrote none of the code.

**Symptom.** A POST's `Content-Location: http://user@host/page` left that page cached.

**Cause.** The whole authority was compared with the request's `Host`.

**Fix.** The user information is ignored.

**Test.** `PageInvalidationIT.locationWithUserInformationIsPurged`.

**Cost.** None.
