# A request with a body had unchecked inputs

Found by a model that tested pages and wrote none of the code.

**Symptom.** A POST, or a GET with a body, showed an older price than its edge had served.

**Cause.** Such requests bypassed the read rule: they got no `Candor-After`, and their `Candor-Inputs` were dropped.

**Fix.** They are unshared page reads with one render. Outdated inputs give 503, or after an unsafe method 502 `inputs_unconfirmed`.

**Test.** `PageInvalidationIT.requestWithABodyGetsTheEdgesTicksAndHasItsInputsChecked`.

**Cost.** Two more visits to the mesh thread for each. They wait for their `Candor-After` like a GET.
