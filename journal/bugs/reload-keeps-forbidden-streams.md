# A reload left forbidden streams open

Found by a model that tested the whole stack and wrote none of it.

**Symptom.** WebSockets without a JWT went on after their route became `jwt`. A watch went on after its origin left `cors_origins`.

**Cause.** Only a WebSocket that began with a principal was checked again, a watch's check ignored `Origin`, and streamed responses had no check.

**Fix.** `StreamGuard` checks every WebSocket and streamed response twice a second. It and a watch's check also compare what CORS granted at the start.

**Test.** `PageReloadIT.streamEndsOnlyIfTheNewRoutesForbidIt` and `AccessControlTest.watchEndsWhenAReloadRemovesItsOrigin`.

**Cost.** A proxied event stream ends with its JWT.
