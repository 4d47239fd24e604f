# The field `reservation` needs no new format version

**Problem.** Release c821ef6d added `reservation` to `identity.json` and kept `format_version` 3. An earlier binary that ignored the field could serve in a generation below its reservation.

| Earlier binary | Why it refuses the directory |
| --- | --- |
| Up to 412e638 | It reads format versions up to 2. |
| 05db98d2 | `version.json` requires cluster version 10. A node writes that file before it can change its identity. |
| 05db98d2, if that file is missing or damaged | The checksum covers the encoded state, from which it has dropped the field. We ran its `datadir.Open` on such a directory, and got `checksum mismatch`. |

**Decision.** The version stays 3. `TestIdentityWithReservation` opens a file that c821ef6d wrote, and requires that the checksum fails without the field.
