# The Java client replaced unpaired surrogates

Found by a model that read the client and wrote none of it.

**Symptom.** `Keys.encodeSegment` gave `bob` plus U+D800 the key of the user `bob?`. `Session.put` acknowledged text that was cut inside a surrogate pair, and stored `?` in its place.

**Cause.** `String.getBytes` substitutes what UTF-8 cannot hold.

**Fix.** Both throw, and send nothing.

**Test.** `KeysTest.unpairedSurrogateIsNotEncodedAsAnotherCharacter` and `SessionTest.textWithAnUnpairedSurrogateIsNotWritten`.

**Cost.** One more pass over the text.
