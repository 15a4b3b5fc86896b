# A blocked log reader hung the daemon

**Found by** the model testers of field conditions and of the operator's tools.

**Symptom.** With standard error on a full pipe, or on a terminal after Ctrl-S, the daemon stopped at its next log line. Its adjacencies ended, and `ventoctl` got no answer.

**Cause.** The logger made a blocking write in the only thread.

**Fix.** `LogWriter` writes only while the descriptor is writable, and keeps up to 256 KiB otherwise. A timer interrupts a write after 5 ms, because a writable
terminal or pipe may accept only a part of a line. Dropped lines are counted and reported.

| Rejected by reasoning | Why |
|---|---|
| `O_NONBLOCK` | The flag belongs to the open file description, which a shell or other daemons share |
| `poll` alone | A line longer than the free space still blocks |
| A writer thread | The group IDs of a locator must be in the log before the locator is installed, also if the daemon is then killed |

The model tester of the fix closed standard error. The signal descriptor then took its number, and lost its watch at each line. The daemon opens `/dev/null` first.

**Cost.** Three more system calls for each line. A regular file on stalled storage still blocks, since the kernel does not interrupt such a write.

**Test.** `tests/daemon/test_daemon_log.py`, with a pipe, a socket and a terminal.
