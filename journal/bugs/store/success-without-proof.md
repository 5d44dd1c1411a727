# A 200 from the store was believed, whatever came with it

**Found** by an independent model-run review of what Tidewater assumes of S3, and shown with a proxy. S3 may send a 200 and then put an
`<Error>` in the body. On a log write the append was acknowledged and lost. On an upload the checkpoint gave a receipt without its file.

**Cause.** Only listings and bulk deletes read their bodies. Everything else went by the status.

**Fix.** One rule in `Answer`: an answer must prove its outcome, and anything else is a failure that may pass. The layer above already treats
that as unknown, so it reads a log position back and sends an upload again.

| request | its proof |
| --- | --- |
| PUT | an `ETag`, a blank body, and the same CRC-32C if the store echoes one |
| GET | an `ETag`, and a length or chunks. A body that ends with its connection may have been cut anywhere |
| a range | the same, and a `Content-Range` that starts where we asked, and is short only at the object's end |
| no such key, or range | the error's own code, not only the status |
| a listing | a whole document that says where it ends, without an error in it or a key outside the prefix |

Tests for the whole kind failed in 18 cases, where the review had shown one. Ranges were the surprise: any 206 passed, and any 416 meant that the
object was short, which is reported as corruption. Nodes use neither multipart uploads nor copies.

**Rejected.** Looking for `<Error>` in a GET's body: a range of a pack may hold a user's XML. Comparing the `ETag` with an MD5: it is not one on an
encrypted bucket, and would cost a second pass over every upload. Reading every write back: it doubles the requests.

The blob service now has the fault in `s3-bad`, and alone in `false-200`, which the history check turns on for some seconds. The check could not switch to `s3-bad`
itself, whose writes land later than its short waiting periods allow.
