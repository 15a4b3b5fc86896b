# The documents contradicted each other

**Found by** the model that listed the promises.

| Subject | Resolution |
|---|---|
| Detection time, control budget, repair time and probe interval of links | See [links.md](../docs/links.md), and the README's known issues for what the daemon misses |
| The routes that a `no-masquerade` upstream needs | The two prefixes that mesh sources have |
| Capabilities, and exit status 1 | The manual page and the manual say the same: the daemon starts with `CAP_NET_ADMIN` alone |
| "No address is ever on two nodes" | That holds for locators. Two routers with one key have one stable address until they can reach each other, which no protocol can prevent |
| "Every run checks all five promises" | A run without a restart cannot check restarts, and reports that as `untested` |
| Which upgrade steps of 0.2.0 are incompatible | Steps 4 and 6 are too |
| When a cut-off side separates | After the hold of 10 s |
| Whether configured loss applies to flows | It is not counted against them |
| A node stays with its gateway "until that fails" | It cannot tell a failed gateway from a failed path to it |

These are changes of text, and have no test.
