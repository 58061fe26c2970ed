# A watch could splice a stored value like a collection

**Symptom.** Found by reading, before a release. A writer could store any body with the content type of collections. A watch with `changes` then sent its next version as splices, from which both clients built other bytes.

**Cause.** Edges recognize a collection only by its content type, and splices reproduce only an array without surrounding whitespace.

**Fix.** A PUT or a batch with that type gets 400. The new case of `BatchFormatTest.namesTheInvalidLine` failed before.
