# A purge with a wildcard succeeded and purged nothing

Found by a model that wrote none of the code.

**Symptom.** `candor purge '/pages/*'` printed a version, and every page stayed. So did `PURGE` and the Java client, which the command uses.

**Cause.** `*` is an ordinary character of a path.

**Fix.** The origin answers 400 `wildcard_purge`, which covers all three. Refusing only a final `*` would miss `/pages/*.html`. A page can have a literal one, so `*` and `%2A` now share a purge key, and the escaped form purges both.

**Test.** `PageInvalidationIT.wildcardPurgeIsRefusedAndAnEscapedAsteriskIsLiteral` failed before.

**Cost.** A program that purges a path with a literal `*` must escape it. 23 lines were added and 6 removed.

## Independent test

The tester is a model that wrote none of the change, and used real processes.

Four paths with a wildcard were refused by name, with `PURGE` and with the CLI. Three spellings of a literal asterisk were purged. `PURGE /p/x?*` succeeds, and rightly: it covers every query of that path.
