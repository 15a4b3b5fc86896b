# A restart left the daemon's link-local address on a former mesh interface

- **Found by** `test_state_depends_only_on_the_configuration[interfaces]`, which also tests the fix.
- **Symptom:** a reload that removed an interface from `interfaces` removed its `fe80::7665:x:x:x`. A restart did not.
- **Cause:** only interfaces that the same process had matched were cleaned up.
- **Fix:** each reconciliation removes such an address from every other interface.
