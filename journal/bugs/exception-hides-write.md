# An exception hid a write that took effect

Found by a model that tested the clients and wrote none of the code.

**Symptom.** After a lost response, the token supplier threw. The caller got that exception, although the key was written.

**Cause.** Only `IOException` was handled between attempts.

**Fix.** Any exception after an attempt that may have taken effect becomes `OutcomeUnknownException`, also one from a success without a valid version.

**Test.** `UnknownOutcomeTest`.

**Cost.** None.
