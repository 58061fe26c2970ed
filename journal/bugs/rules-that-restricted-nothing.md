# Rules passed the check and restricted nothing

Found by models that tested access control and tried the public bug reports of similar systems, and wrote none of the code.

**Symptom.** `config check` accepted these, and the data was public: `columns: []`, a `jwt` route after a public one that covers it, `claim` on a public route, and `/accounts/:id/**`.

**Cause.** An empty list also meant "omitted", `claim` had a default, `:id` is a valid literal, and only a `collection` route was compared with earlier ones.

**Fix.** All are errors: `@NonEmpty` for `columns` and `limit`, `ShadowedRoutes`, and `PathPattern.checkSpelling`. A covered route that loses no restriction stays valid, because removing it can change the placement fingerprint.

**Test.** `IneffectiveRulesTest`.

**Cost.** Such settings no longer start. A literal segment that begins with `:`, or is in parentheses, can be matched only by a wildcard.

**Independent test.** A model that wrote none of the fix checked 40 lists of routes. `<id>.json`, `[id].json` and `[0-9]+` still passed, because brackets had to enclose the whole segment. They are now refused anywhere in it (`IneffectiveRulesTest`). `$id`, `user-:id` and `.+` still pass: real paths have such text, as `$metadata` and `items:search` do, and an escape would name another key.
