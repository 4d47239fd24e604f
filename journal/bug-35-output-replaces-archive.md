# `export` replaced a file of an archive

**Found by** the model-labelled backup tester.

**Symptom.** `export --bookings` with the path of an archive's file replaced the only copy of its bookings. `export --inventory` replaced any JSON file that starts with `{"kind":"`.

**Cause.** The check compared only a prefix, and an archive's lines are those of an export.

**Fix.** `cli.CheckFileKind` refuses the names of an archive's files, also behind a symbolic link. The prefixes of an inventory include the kind and the next key.

**Twins.** `backup FILE` replaced a member of a chain, which breaks all later points; those names are refused too. `bench --history` has a prefix of its own. A copy of an archive's
file under another name cannot be told from an export.

**Cost.** None.

**Tests.** `TestOutputReplacesOnlyCopy`, `TestExportKeepsOtherJSONFiles`.
