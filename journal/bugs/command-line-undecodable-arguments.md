# Commands acted on another key, and hid output errors

Found by a model that tested the clients and wrote none of the code.

**Symptom.** Without a UTF-8 locale, `candor put /balances/josé` printed a version and wrote another key; `get` and `delete` did likewise. `candor get > /dev/full` exited with 0.

**Cause.** The JVM decodes such bytes as U+FFFD, and only the value of `put` was checked. `System.out` swallows errors.

**Fix.** `Main` rejects U+FFFD in any argument with exit code 2, and exits with 1 if standard output failed.

**Test.** `CommandEnvironmentIT`.

**Cost.** A key that really has U+FFFD must be percent-encoded.
