# The simulator ignored the settings of a piped scenario

The model that reproduced the limits under load found it. Hundreds of runs with `link_stall_s` passed without a single loop, because
`vento-sim run /dev/stdin` silently used the defaults for the whole `simulator` object: seed, group sizes, lease and injected faults.

The scenario and its settings were read separately, and the second read was skipped for a pipe. Both are parsed from one read.

`tests/campaign/test_simulator_input.py` fails without the fix.
