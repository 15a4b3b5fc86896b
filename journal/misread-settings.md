# Settings were misread or refused

**Found by** the model tester of the operator's tools.

**Symptom.** 
- `option interfaces 'a b'`, UCI's usual form, was one glob, and the router lost all neighbors. With `'a,b'` the daemon worked, but the firewall zone had neither device.
- `--open=false` lost to `open = true` in the file, so the daemon ran without a key.
- `group-sizes = []` was refused, although an empty list means the default.

**Cause.** The daemon split lists only at commas, and the OpenWrt script only at spaces. The callback of a switch ran only for true.

**Fix.** Both split at both. Other white space in an interface name is an error. A switch stores either value.

**Test.** `ConfigTest.SpacesSeparateTheElementsOfAList`, `ConfigTest.SwitchWithTheValueFalseReplacesThatOfTheFile`, `ConfigTest.EmptyGroupSizesAreTheDefault` and `test_commas_separate_the_elements_of_a_list`.

## Files as people save them

A generator rewrote a configuration file in 26 ways, the sample file in 23 and a key file in 11, with byte order marks, CRLF, other spacing and pasted characters. None was misread. Those that TOML forbids, and a key file with
bare CR line ends, are refused with the line. Of 16 further mistakes in values, two passed silently: a no-break space and a zero-width space in an interface name, which then matched nothing. They are errors now.
