# A raw backslash bypassed a JWT route

Found by a model that tested pages and wrote none of the code.

**Symptom.** An anonymous `/pages/a%5Cb\..\..\accounts\bob\portfolio` returned Bob's page from a Node application.

**Cause.** The edge authorized the normal form, in which every backslash is `%5C`, and forwarded the raw path, in which a URL parser splits only at some. Mixing `..` with `%2e%2e` had the same gap.

**Fix.** A path with a raw backslash, or with dots between separators of any kind, is forwarded in the normal form that was authorized.

**Test.** `WebApplicationIT.pathIsForwardedAsSentUnlessItsSpellingIsAmbiguous`.

**Cost.** Such paths no longer arrive as sent.
