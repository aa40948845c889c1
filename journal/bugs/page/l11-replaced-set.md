# L11: the page showed the result for a set of regions that had been replaced

Found by a tester of the clients.

**How it showed.** Choosing the set again gave the old set's result, as current.

**Cause.** The page remembered finished jobs by the form's contents, which hold only the set's name.

**Fix.** A job that names a set is forgotten as soon as the form changes.

**Tests.** `test_l11_...` in `tests/regressions/clients/test_patient_clients.py`.

**Cost.** Going back to such a form runs its job again.

**Attacked.** On a cluster and in Chromium, a set was replaced, and the form was then changed and changed back slowly and quickly, switched to a grid and back, made to keep a table, or reloaded. Each result was the new set's, so it held. The form's count of features stays the old one until the set is chosen again.
