# A collection showed a member that its reader was refused

Found by a model that tested the clients and wrote none of the code.

**Symptom.** `/files/alice/private%2Fsalary` got 401, and the public `/files/alice` listed its value.

**Cause.** The rule for collections compares literal patterns. A read of one key was authorized under every reading.

**Fix.** A PUT or batch line of a member gets 400 `ambiguous_path` if a reading is on a `jwt` route of stored keys with another owner. A member that exists anyway, as a row or from an earlier release, has the readers of its literal key, which the collection's rule has checked. A row with `account = 'alice'` is Alice's, whatever its other key columns contain.

**Rejected.** Literal readings for all stored keys would open keys that no collection shows. Withholding the collection would let one text value with a slash, such as `BTC/USD` beside a `jwt` `/**`, take a public list from everyone.

**Test.** `PathAmbiguityTest.refusesToStoreAMemberWithAReadingForOtherReaders` and `storedMemberHasTheReadersThatItsCollectionAssumes`.

**Cost.** Such writes fail; deletes work. An edge that does not list a table still checks every reading of its rows.
