# The Python example exited with "no effect" after its booking had committed

**Found by** the model-labelled connectors tester.

**How it showed.** Its result could not be printed, in an encoding without a character of the ID or on a full device, and it exited with 1.

**Cause.** Python uses that code for any uncaught exception.

**Fix.** The example escapes what it cannot encode, and a failed write no longer changes its exit code. `id_expired` is now an unknown outcome; that part has no test.

**Cost.** None.

**Test.** `TestPythonExampleBooksOnceAcrossAFailover` books a non-ASCII ID with ASCII output.
