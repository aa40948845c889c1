# L11: the page showed the result for a set of regions that had been replaced

Found by a tester of the clients.

**How it showed.** Choosing the set again gave the old set's result, as current.

**Cause.** The page remembered finished jobs by the form's contents, which hold only the set's name.

**Fix.** A job that names a set is forgotten as soon as the form changes.

**Tests.** `test_l11_...` in `tests/regressions/test_patient_clients.py`.

**Cost.** Going back to such a form runs its job again.
