# An added enum label refused a table with another user-defined column

**Found by** a model that tested the PostgreSQL connector and wrote none of it.

**How it showed.** `ALTER TYPE ... ADD VALUE` caused a copy of a busy table that also had a `citext`, composite or enum array column, although no row used the label.

**Cause.** Until the next fence, a value must be a label that cannot have been renamed. The check applied to every column of a user-defined type, and accepted only scalar enums.

**Fix.** It applies only to columns whose type contains the altered enum, and compares each element of an array. Composite and range values are not parsed, so one that
contains that enum still causes a copy if it is written before the next fence.

**Tests.** `PostgresEnumLabelsIT.addedLabelNeedsNoCopy` and `renamedLabelInsideAValueIsCorrected`.

**Cost.** For a table with an enum, reading its definition takes one more query for each column of a user-defined type.
