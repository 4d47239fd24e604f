# The repeat of an interrupted `free` deleted the only copy of freed records

**Found by** the model-labelled backup tester.

**Symptom.** A rule for site records had freed a batch when its command was killed. The application used the names again. The repeat reported 1,000 records as kept and removed their
documents from the file, so they were nowhere.

**Cause.** The shard inferred from a record's present state whether an earlier attempt had freed it. A site record has no tombstone and no floor, so a new record under the same name
looked like a change of the old one.

**Fix.** Each batch has a receipt, a metadata record in the shard of its records. The run opens it before it writes the file. The transaction that frees the batch stores its response
there, and every repeat gets that response. The run deletes the receipt after the manifest.

**Twins.** A lost response caused the same without a crash, and has the same fix. The service's `FreeFinished` has no receipt, so for an archived rule of site records it now reports
no token as changed. The same holds for a manifest of an earlier release.

**Wrong guesses.** The first design created the receipt with the deletion, and took its absence for "not freed yet". A restore or a copied directory has a manifest without a receipt, and
the repeat would have removed every line. So a line goes only on the proof of a receipt that was opened first. The first implementation placed receipts by hash; after `recover` of that
shard alone, a receipt could have gone back to unused while the records stayed freed.

**Cost.** Two more transactions for each file, and two more round trips for each batch. A receipt stays if its batch has removed a line, or if the command is killed just before
its file or just after its manifest. An archived rule fails with `unknown_procedure` at a node of the previous release, and can be repeated after the upgrade.

**Tests.** `TestRepeatDropsFreedDocument`, `TestMissingReceiptDropsDocument`.
