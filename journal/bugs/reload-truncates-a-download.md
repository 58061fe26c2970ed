# A reload truncated a download whose JWT had expired

Found by a model that tested the fix for [forbidden streams](reload-keeps-forbidden-streams.md) and wrote none of it. It was never released.

**Symptom.** A SIGHUP with unchanged routes, as for log rotation, truncated responses whose JWT had expired after the request.

**Cause.** The request was authorized again at the present time.

**Fix.** It is authorized with the present routes and keys, as of its arrival. WebSockets and event streams still end with their JWT.

**Test.** `PageReloadIT.downloadOutlastsAReloadAfterItsJwtHasExpired`.

**Cost.** None.
