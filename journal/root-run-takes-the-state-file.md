# A run as root made the node key unreadable to the service

- **Found by** a model tester of the operator's tools.
- **Symptom:** after `ventod` had run once in a root shell, the service had a temporary key, and so another stable address, at every start.
- **Cause:** `replace_file` created the new file with the caller's owner and mode 0600.
- **Fix:** as root, it gives the file the owner of the directory, or if that is root, of the replaced file. The service never calls `fchown`.
  The directory is opened once, so a changed link cannot move the file elsewhere. Backups stay with root, because `state` may link to any file.
- **Regression:** a model tester of the fix found that root without `CAP_DAC_OVERRIDE` could no longer read its own key. Such a daemon now keeps the file.
- **Cost:** none.
- **Tests:** `test_run_as_root_*` and `test_root_that_cannot_read_other_users_files_keeps_its_key` in `tests/daemon/test_daemon_storage.py`.
