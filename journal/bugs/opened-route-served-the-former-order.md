# An opened route served the former order of a collection

**Found by** a model that tested the PostgreSQL source and wrote none of it.

**How it showed.** One rollout removed `balance desc` from the `order_by` of a limited collection, and made its route public. An edge with the new settings showed anonymous readers the three richest accounts.

**Cause.** A definition's order ends with the primary key, which an edge does not know. The edge therefore cut it to the length of its own `order_by`, so every prefix passed.

| Option | Outcome |
| --- | --- |
| Store the number of terms in every definition | Not built. 0.10.0 could not read the catalog during an upgrade, and each limited collection would be rebuilt. |
| Require that the rest is the columns of the table's key | Not enough. It refuses each table whose primary key is another. |
| That, and an empty column name after the terms where the primary key is another (chosen) | No new format. No row has that column, so it changes no order. |

**Fix.** `CollectionDefinition.Rows.listOrderTerms` returns exactly the terms of `order_by`, and the edge compares all of them.

**Test.** `CollectionRulesTest.limitedBookComparesOnlyAndAllTermsOfItsOrder`. One case of `publicBookServesOnlyDefinitionsThatShowNoMoreThanItsOwn` expected the bug: it permitted a further term, which can show a tied row that the node's own order omits. It now expects a refusal.

**Cost.** A collection with `limit` and `columns`, whose table's primary key is not the columns of its `key` in that order, is indexed once more after the upgrade. Until then, upgraded nodes refuse it if its members are more private.

## Independent test

A model that wrote none of the fix checked the changed case of `publicBookServesOnlyDefinitionsThatShowNoMoreThanItsOwn`. It is stricter: the former input is now refused, and a new one keeps the permitted subset of columns and rows.
