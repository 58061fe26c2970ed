# A proxy that decodes the path bypassed a JWT route

Found by a model that reviewed an earlier fix and wrote none of it.

**Symptom.** Behind nginx with `proxy_pass http://host$uri`, an anonymous `/portfolio%20HTTP/1.0%0D%0AX:` returned the private `/portfolio` from a Python server. So did a final `%20`, `%09` or `%A0`.

**Cause.** That nginx writes the decoded path into its request line, where whitespace ends the target and a line break ends the line. No reading did so.

**Fix.** On an upstream route, a path with an escaped control character in any reading gets 400. A further reading drops whitespace at the end of the path, or before `HTTP/`.
Cutting at every space was rejected: it would refuse `/accounts/Ann%20Lee/` to its owner, and a line of four words is invalid.

**Test.** `AccessControlTest.pathIsAuthorizedAsAProxyDecodesItIntoARequestLine`.

**Cost.** A page's path cannot contain `%01` to `%1F`. Its query can.
