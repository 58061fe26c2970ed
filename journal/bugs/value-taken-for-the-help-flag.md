# `candor put` exited with 0 and wrote nothing

Found by a model that tested the clients and wrote none of them.

**Symptom.** A value such as `-hQx3` printed the usage, with exit code 0.

**Cause.** picocli read it as clustered short flags, and a request for help hides all other errors.

**Fix.** Short flags do not cluster. In every command, `-h` or `--help` beside an argument is an error that names `--`, which also covers a value that is exactly `-h`.

**Test.** `CommandsIT.valueThatResemblesAFlagIsWrittenOrRefused`.

**Cost.** `candor put /key --help` exits with 2, and points to `candor put --help`.

## Independent test

The tester is a model that wrote none of the change, and used real processes. `--help`, `-V` and `--version` after a key or tag exit with 2, and `--help` after options or before a subcommand still prints the usage. `-h` as the only argument is a request for help, so scripts need `--`.
