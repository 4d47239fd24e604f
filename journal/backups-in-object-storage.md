# Encrypted backups in object storage

## Problem

`backup` wrote only local, unencrypted files. Its rules against replacing an only copy compare the new header with the old one, and an
incremental backup reads the whole chain. A machine that has only a public key can do neither with a plain age file.

## Options

| question | chosen | rejected |
| --- | --- | --- |
| Library | minio-go. Its `Core` exposes the last request of a multipart upload, so the comparison of headers can run just before a conditional commit. | gocloud.dev/blob was not tried: we need one provider, and it brings the AWS SDK. minio-go's own streaming upload takes its condition before the first byte, when the new header is unknown. |
| File | A readable header, and then an age file of the whole backup. The two headers must be equal. | A plain age file: `age -d` could open it, but no rule on replacement and no `--list` would work without the secret key. |
| An increment without the secret key | A full backup, with a message. | Readable fingerprints of the records: a balance has so few values that its digest reveals it. A refusal: a scheduled job would fail from its second run on. |
| Credentials | The environment and the shared file. | The instance metadata service. We cannot test it here, and minio-go would probe it whenever a variable is missing. |

The tests run against SeaweedFS 4.18, which honours `If-Match` and `If-None-Match` for single and multipart uploads. Amazon S3 itself was not tried, and no speed was measured.

## What failed

The first reader returned "give --identity-file" once and then started again in the middle of the file. `bufio.Reader.Peek` had consumed the error, so the
user saw "the input is not a backup". The error now stays until the next seek.
