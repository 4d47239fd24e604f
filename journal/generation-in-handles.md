# A handle names its generation

## Problem

An abort is not logged, so a leader presumes it for a transaction without a decision. That is right only for a handle of its own history.
Handles had a 24-bit checksum of their cluster, so one foreign handle in 16 million got `not_found` or an abort. Handles of earlier releases had
fewer checksums, and a forged one was reported as aborted. After a forced recovery, a stored term marked the decisions that might be lost.

## Decision

A handle has the 64-bit nonce of its generation, and a leader presumes an abort only for the current one. That one comparison covers restores,
forced recoveries and earlier releases, so the stored term is no longer consulted.

## Encoding

The Go client of 412e638 accepts only a token of 16 bytes, and one undecodable response fails its whole batch.

| Option | Result |
| --- | --- |
| A token of 24 bytes everywhere (the first draft) | Every Go program with sessions must be replaced during the stop of the cluster. |
| More checksum bits within 16 bytes | The 24 bits of the instance must stay, because they validate the flags of a retained commit's handle. That leaves 32 bits for the generation, or takes them from the 70 random ones. |
| High bits of the sequence number | An earlier client would show wrong transaction IDs. |
| A field after the response | Responses are concatenated, so an earlier client reads it as the next one. |
| In a response, the unused field `Result` (chosen) | An earlier client drops the generation, and its handle is then like any from before the upgrade. No code tells the clients apart. |

A program built from 412e638 began, nested, committed and aborted sessions against three real nodes of this release.
An earlier Go client still refuses the longer text of a handle that another program has passed to it.
