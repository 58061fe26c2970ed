# Malformed text was replaced silently

Found by a model that tried other systems' bugs on Candor and wrote none of it.

**Symptom.** A Windows-1252 configuration was valid, and its route `/crédit/{id}/**` protected nothing. A no-break space or a decomposed accent stayed in a route's path. An unpaired surrogate in a UTF-16 batch was stored as U+FFFD.

**Cause.** Lenient decoders.

**Fix.** Configurations and batches are decoded strictly, and the error names the line. A route is refused if a segment has U+FFFD, is not in NFC, or begins or ends with an invisible character.

**Test.** `ConfigEncodingTest` and `BatchEncodingTest`.

**Cost.** One more pass over each batch.
