# An invalid clients file kept a revoked token, and `status` passed

**Found by** a model-labelled review of the manual's caveats.

**How it showed.** A node whose new `clients.toml` was invalid kept accepting the earlier tokens, and only logged an error.

**Cause.** The error of a reload was not stored. Keeping the earlier tokens is intended, because a copy in progress must not lock every client out.

**Fix.** The node's status has the error, and `status --check` fails until the file is valid. A valid but old copy still goes unnoticed, which remains a known issue.

**Cost.** One new field of the status, `clients_file_error`.

**Test.** `TestAuthenticatedCluster/RevocationEndsOpenStreams`.

The first version had a data race, which `test/deployment` showed under the race detector: it published the address of the named result `err`, and the return statement then wrote that variable. It now publishes a local variable.
