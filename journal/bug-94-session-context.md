# A session's context allowed a top-level transaction

**Found by** the model-labelled parsers tester. A transaction that started with the context of `Session.RunChild` committed although the session aborted.

**Cause.** Only `RunTransaction` marked its context.

**Fix.** Each session and each function that runs in one has the mark.

**Tests.** `TestSessionContextsRefuseTopLevelTransactions` fails at 9e281f6.

**Cost.** A program that does this on purpose needs `DetachContext`.
