# A clean stop lost the key of a deleted or damaged state file

- **Found by** a model tester of the operator's tools.
- **Symptom:** the next start drew a new key, although the stopped daemon still had the former one.
- **Cause:** `flush_state` compared the state with its last write, never with the file.
- **Fix:** it reads the file, and writes a missing or damaged one. An intact or unreadable file stays as it is.
- **Cost:** a deletion gives a new key only while the daemon is stopped.
- **Tests:** `StateStore.FlushReplacesAFileThatWasDeletedOrDamagedAtRunTime`, `StateStore.FlushWithoutAChangeKeepsARestoredFile`.
